#!/usr/bin/env bash
# Builds a release from the git history into build/released/VERSION: the programs that this source
# must still work with.
# Usage: build_release.sh VERSION...
set -euo pipefail
cd "$(dirname "$0")/.."

for version in "$@"; do
  case $version in
    0.3.0) commit=ca7e064ccc43cf0d0b79bdcf0d8e8e5bbf774fce targets=(python_robot) ;;
    0.4.0) commit=c8531a651115e02ba8c705009d807191748843f7 targets=(fleetbrain python_robot) ;;
    *) echo "error: version=$version is not 0.3.0 or 0.4.0" >&2 && exit 2 ;;
  esac
  if ! git cat-file -e "$commit"; then
    echo "error: commit=$commit is not in this clone; run git fetch --unshallow" >&2
    exit 1
  fi
  directory=$PWD/build/released/$version
  mkdir -p "$directory"
  git archive "$commit" | tar -xf - -C "$directory"
  # Paths relative to the release let all checkouts share its entries in the compiler cache.
  CCACHE_BASEDIR=$directory CCACHE_NOHASHDIR=1 "$directory/scripts/build.sh" "${targets[@]}"
done
