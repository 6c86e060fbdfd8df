#!/usr/bin/env bash
# Builds the libFuzzer programs of tests/fuzz with ASan and UBSan, and runs them side by side.
# Usage: run_fuzzers.sh [SECONDS | --fixed]   (default 30)
# --fixed runs a fixed number of inputs from a fixed seed and an empty corpus, as CI does.
# Corpora, logs and crashing inputs stay in build/fuzz/runs. To replay a crash:
# build/fuzz/bin/NAME_fuzzer FILE
set -euo pipefail
cd "$(dirname "$0")/.."

duration_s=${1:-30}
limit_options=(-max_total_time="$duration_s")
if [[ $duration_s == --fixed ]]; then
  limit_options=(-seed=1 -runs=200000 -reload=0)
  rm -rf build/fuzz/runs
elif [[ ! $duration_s =~ ^[1-9][0-9]*$ ]]; then
  echo "error: SECONDS='$duration_s' is not a positive integer" >&2
  exit 2
fi
scripts/install_packages.sh scripts/ci_packages.txt
scripts/build.sh --preset fuzz fuzzers

declare -A process_ids
for source in tests/fuzz/*_fuzzer.cpp; do
  name=$(basename "$source" .cpp)
  directory=build/fuzz/runs/$name
  mkdir -p "$directory/corpus"
  "build/fuzz/bin/$name" "${limit_options[@]}" -max_len=4096 -timeout=20 \
    -artifact_prefix="$directory/" "$directory/corpus" >"$directory/log" 2>&1 &
  process_ids[$name]=$!
done

status=0
for name in "${!process_ids[@]}"; do
  if wait "${process_ids[$name]}"; then
    echo "$name: $(grep -w DONE "build/fuzz/runs/$name/log")"
  else
    echo "error: $name failed" >&2
    tail -n 60 "build/fuzz/runs/$name/log" >&2
    status=1
  fi
done
exit "$status"
