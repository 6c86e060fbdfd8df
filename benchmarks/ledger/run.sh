#!/usr/bin/env bash
# Runs one ledger benchmark against the release build. docs/reference/performance.md describes them.
# Usage: run.sh writes|cpu|failover|elections|history|interference|site|endpoints|clients|retention [--help]
set -euo pipefail

directory=$(cd "$(dirname "$0")" && pwd)
root=$directory/../..
benchmark=$directory/measure_${1:-}.py
if [[ ! -f $benchmark ]]; then
  echo "usage: $0 writes|cpu|failover|elections|history|interference|site|endpoints|clients|retention [--help]" >&2
  exit 2
fi
if [[ $1 == writes ]]; then
  "$root/scripts/install_packages.sh" "$directory/packages.txt" >&2
fi
PYTHONPATH=$root/tests/system:$root/python exec /usr/bin/python3 -B "$benchmark" "${@:2}"
