#!/usr/bin/env bash
# Prints the tests that OUTPUT_FILE reports as skipped, and fails unless LIST_FILE has each of
# those lines.
# Usage: check_skips.sh LIST_FILE PRESET OUTPUT_FILE
set -euo pipefail

# The first form is pytest's, and the second GoogleTest's.
skips=$(sed --regexp-extended --quiet \
  --expression 's|^SKIPPED \[[0-9]+\] (\S*/)?(\w+\.py)(:[0-9]+)?: |\2: |p' \
  --expression 's|^\[  SKIPPED \] (\S+\.\S+) \([0-9]+ ms\)$|\1|p' "$3" | sort --unique)
status=0
while IFS= read -r skip && [[ -n $skip ]]; do
  echo "skipped: $2: $skip"
  if ! grep --quiet --line-regexp --fixed-strings "$2: $skip" "$1"; then
    echo "error: $1 does not allow this skip"
    status=1
  fi
done <<<"$skips"
exit "$status"
