#!/usr/bin/env bash
# Creates build/environments/NAME with the given conda-forge packages, unless it already has them,
# and prints its directory.
# Usage: create_conda_environment.sh NAME PACKAGE...
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 NAME PACKAGE..." >&2 && exit 2; }
directory=$(realpath "$(dirname "$0")/..")/build/environments/$1
shift

if [[ ! -f $directory/package_list || $(<"$directory/package_list") != "$*" ]]; then
  installer=$(command -v micromamba || command -v mamba || command -v conda) ||
    { echo "error: PATH has no micromamba, mamba or conda to install $*" >&2 && exit 1; }
  rm -rf "$directory"
  "$installer" create --yes --quiet --prefix "$directory" --override-channels \
    --channel conda-forge "$@" >&2
  echo "$*" >"$directory/package_list"
fi
echo "$directory"
