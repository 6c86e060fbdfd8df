#!/usr/bin/env bash
# Creates build/environments/NAME with the conda-forge packages of LIST_FILE, unless it already has
# them, and prints its directory.
# Usage: create_conda_environment.sh NAME LIST_FILE
set -euo pipefail
(($# == 2)) || { echo "usage: $0 NAME LIST_FILE" >&2 && exit 2; }
directory=$(realpath "$(dirname "$0")/..")/build/environments/$1

if ! cmp --silent "$2" "$directory/package_list"; then
  installer=$(command -v micromamba || command -v mamba || command -v conda) ||
    { echo "error: PATH has no micromamba, mamba or conda to install $2" >&2 && exit 1; }
  rm -rf "$directory"
  "$installer" create --yes --quiet --prefix "$directory" --override-channels \
    --channel conda-forge --file "$2" >&2
  cp "$2" "$directory/package_list"
fi
echo "$directory"
