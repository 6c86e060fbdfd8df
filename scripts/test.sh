#!/usr/bin/env bash
# Installs missing packages, builds everything and runs the tests.
# Usage: test.sh [--preset release|asan|tsan] [CTEST_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."

preset=release
if [[ ${1:-} == --preset ]]; then
  preset=${2:?--preset needs a value}
  shift 2
fi

scripts/build.sh --preset "$preset" all
ctest --test-dir "build/$preset" --parallel "$(scripts/job_count.sh)" --output-on-failure \
  --no-tests=error "$@"
