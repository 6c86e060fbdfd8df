#!/usr/bin/env bash
# Installs MuJoCo, builds fleetbrain, and runs a Python program that uses this example.
# Usage: python.sh PROGRAM [ARGUMENT...]
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")

"$root/scripts/install_packages.sh" "$root/examples/physics_arm/packages.txt"
"$root/scripts/build.sh" all
# The Python version is that of Debian 12, for which the build compiles fleetbrain.robot.
environment=$("$root/scripts/create_conda_environment.sh" physics_arm \
  "$root/examples/physics_arm/environment.txt")
export PATH=$root/build/release/bin:$PATH
export PYTHONPATH=$root/build/release/python:$root/examples/physics_arm
export MUJOCO_GL=osmesa OPENBLAS_NUM_THREADS=1 LP_NUM_THREADS=2
exec "$environment/bin/python" -B "$@"
