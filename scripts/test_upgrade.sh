#!/usr/bin/env bash
# Builds the last release from the git history, and upgrades a running cluster of it to this source.
# Usage: test_upgrade.sh [COMMIT]
set -euo pipefail
cd "$(dirname "$0")/.."

readonly release=${1:-e194939b05d54ccb00b15b7275f5ec5e7496e48b}
if ! commit=$(git rev-parse --quiet --verify "$release^{commit}"); then
  echo "error: commit=$release is not in this clone; run git fetch --unshallow" >&2
  exit 1
fi
readonly release_directory=$PWD/build/released/$commit
mkdir -p "$release_directory"
git archive "$commit" | tar -xf - -C "$release_directory"
"$release_directory/scripts/build.sh" fleetbrain python_robot
scripts/build.sh fleetbrain

FLEETBRAIN_RELEASE_DIRECTORY=$release_directory /usr/bin/python3 -B -m pytest -q -s \
  -p no:cacheprovider --confcutdir tests/system tests/system/upgrade
