#!/usr/bin/env bash
# Builds the supported releases, and upgrades a running cluster of each to this source.
# Usage: test_upgrade.sh [--no-build] [PYTEST_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ ${1:-} == --no-build ]]; then
  shift
else
  scripts/build_release.sh 0.3.0 0.4.0
  scripts/build.sh fleetbrain python_robot
fi
exec /usr/bin/python3 -B -m pytest -q -s -p no:cacheprovider --confcutdir tests/system \
  "${@:-tests/system/upgrade}"
