#!/usr/bin/env bash
# Checks recordings with the MCAP and Protobuf libraries that Foxglove uses, which come from npm.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh fleetbrain python_robot
npm install --prefix build/mcap --prefer-offline --ignore-scripts --no-audit --no-fund --silent \
  @mcap/core@2.2.2 protobufjs@7.5.4
NODE_PATH=$PWD/build/mcap/node_modules FLEETBRAIN_BINARY_DIRECTORY=$PWD/build/release/bin \
  PYTHONPATH=$PWD/build/release/python:$PWD/tests/system:$PWD/tests/system/sdk:$PWD/examples/toy_arm \
  /usr/bin/python3 -B -m pytest -q -p no:cacheprovider tests/mcap
