#!/usr/bin/env bash
# Checks recordings with the MCAP and Protobuf libraries that Foxglove uses, from npm, and their
# export as LeRobot datasets with pyarrow and pandas, from conda-forge.
# Usage: test_recording_readers.sh [--install-only | PYTEST_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

command -v ffmpeg >/dev/null || scripts/install_packages.sh <(echo ffmpeg)
npm install --prefix build/mcap --prefer-offline --ignore-scripts --no-audit --no-fund --silent \
  @mcap/core@2.2.2 protobufjs@7.5.4
environment=$(scripts/create_conda_environment.sh recording scripts/recording_environment.txt)
[[ ${1:-} != --install-only ]] || exit 0
scripts/build.sh fleetbrain python_robot
NODE_PATH=$PWD/build/mcap/node_modules FLEETBRAIN_BINARY_DIRECTORY=$PWD/build/release/bin \
  PYTHONPATH=$PWD/build/release/python:$PWD/tests/system:$PWD/tests/system/sdk:$PWD/examples/toy_arm \
  "$environment/bin/python" -B -m pytest -q -p no:cacheprovider tests/recording_readers "$@"
