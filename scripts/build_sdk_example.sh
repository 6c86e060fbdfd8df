#!/usr/bin/env bash
# Installs the robot SDK of a finished build, and builds a copy of examples/control_loop against it.
# Usage: build_sdk_example.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# The program is OUTPUT_DIRECTORY/build/control_loop.
set -euo pipefail

build_directory=${1:?usage: build_sdk_example.sh BUILD_DIRECTORY OUTPUT_DIRECTORY}
output_directory=$(realpath -m "${2:?usage: build_sdk_example.sh BUILD_DIRECTORY OUTPUT_DIRECTORY}")

cmake --install "$build_directory" --component sdk --prefix "$output_directory/prefix"
cp -rT "$(dirname "$0")/../examples/control_loop" "$output_directory/source"
cmake -S "$output_directory/source" -B "$output_directory/build" -G Ninja \
  -DCMAKE_PREFIX_PATH="$output_directory/prefix"
cmake --build "$output_directory/build"
