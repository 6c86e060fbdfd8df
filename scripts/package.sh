#!/usr/bin/env bash
# Builds the Debian packages into build/release/packages.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh fleetbrain fleetsim python_robot
rm -rf build/release/packages
cpack --config build/release/CPackConfig.cmake
