#!/usr/bin/env bash
# Builds, then runs scenarios/demo.toml with real processes and live status, and prints the verdict.
# Usage: demo.sh [--keep-running]
# --keep-running leaves the cluster up until Ctrl-C, and prints commands to try on it.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# > 1)) || [[ ${1:---keep-running} != --keep-running ]]; then
  echo "usage: $0 [--keep-running]" >&2
  exit 2
fi

scripts/build.sh
echo "Starting 3 edge brains, 2 cloud brains, 2 site ledgers and 90 simulated arms with cameras."
echo "A third cloud brain joins later. Ctrl-C stops them all."
exec build/release/bin/fleetsim run scenarios/demo.toml --output out/demo --progress "$@"
