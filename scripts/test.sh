#!/usr/bin/env bash
# Installs missing packages, builds everything and runs the tests.
# Usage: test.sh [--preset release|asan|tsan|sdk|aarch64] [CTEST_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/parse_preset.sh

scripts/build.sh --preset "$preset" all

# The output of every test, for scripts/check_skips.sh.
output_path=build/$preset/test_output.log
rm -f "$output_path"
status=0

# Usage: run_ctest COMMAND...
run_ctest() {
  "$@" --test-dir "build/$preset" --parallel "$(scripts/job_count.sh)" --output-on-failure ||
    status=$?
  cat "build/$preset/Testing/Temporary/LastTest.log" >>"$output_path"
}

if [[ $preset != ?san ]]; then
  run_ctest ctest --no-tests=error "$@"
else
  report_directory=build/$preset/sanitizer_reports
  run_ctest scripts/run_sanitized.sh --reports-only "$report_directory/real_time" \
    ctest --label-regex real_time "$@"
  run_ctest scripts/run_sanitized.sh "$report_directory/other" \
    ctest --no-tests=error --label-exclude real_time "$@"
fi
exit "$status"
