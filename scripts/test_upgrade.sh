#!/usr/bin/env bash
# Builds every release from the git history, and upgrades a running cluster of each to this source.
# Usage: test_upgrade.sh [--build-only], which only builds the releases.
set -euo pipefail
cd "$(dirname "$0")/.."

declare -rA commits=(
  [0.1.0]=e194939b05d54ccb00b15b7275f5ec5e7496e48b
  [0.2.0]=b14f337a9d86cae6cdcb3fcfa154d8fa09a4eae7
  [0.3.0]=ca7e064ccc43cf0d0b79bdcf0d8e8e5bbf774fce
)
export FLEETBRAIN_RELEASES_DIRECTORY=$PWD/build/released

for version in "${!commits[@]}"; do
  if ! git cat-file -e "${commits[$version]}"; then
    echo "error: commit=${commits[$version]} is not in this clone; run git fetch --unshallow" >&2
    exit 1
  fi
  directory=$FLEETBRAIN_RELEASES_DIRECTORY/$version
  mkdir -p "$directory"
  git archive "${commits[$version]}" | tar -xf - -C "$directory"
  "$directory/scripts/build.sh" fleetbrain python_robot
done
[[ ${1:-} != --build-only ]] || exit 0
scripts/build.sh fleetbrain python_robot

# The tests mostly wait, so the releases run concurrently.
printf '%s\n' "${!commits[@]}" | xargs -P 0 -I {} /usr/bin/python3 -B -m pytest -q -s -k {} \
  -p no:cacheprovider --confcutdir tests/system tests/system/upgrade
