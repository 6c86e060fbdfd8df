#!/usr/bin/env bash
# Runs the tests of fleetbrain.robot with the built module under NumPy 2, and with a wheel that pip
# builds from the git URL of the committed HEAD. scripts/test.sh covers NumPy 1.
set -euo pipefail
cd "$(dirname "$0")/.."
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# Usage: run_tests INTERPRETER PACKAGE_DIRECTORY
run_tests() {
  PYTHONPATH=$2:tests/system:examples/toy_arm FLEETBRAIN_BINARY_DIRECTORY=$PWD/build/release/bin \
    "$1" -B -m pytest -q -p no:cacheprovider tests/system/sdk/test_{array_conversion,robot_bindings}.py
}

scripts/build.sh fleetbrain python_robot
environment=$(scripts/create_conda_environment.sh numpy2 scripts/numpy2_environment.txt)
run_tests "$environment/bin/python" build/release/python

/usr/bin/python3 -m pip wheel --quiet --no-build-isolation --no-index --no-cache-dir \
  --wheel-dir "$work_directory" "git+file://$PWD@$(git rev-parse HEAD)#subdirectory=python"
# The pattern checks the wheel's tag.
/usr/bin/python3 -m pip install --quiet --no-index --target "$work_directory/packages" \
  "$work_directory"/fleetbrain-*-cp3*-cp3*-linux_*.whl
run_tests /usr/bin/python3 "$work_directory/packages"
