#!/usr/bin/env bash
# Installs missing packages, builds everything and runs the tests.
# Usage: test.sh [--preset release|asan|tsan|sdk|aarch64] [CTEST_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/parse_preset.sh

scripts/build.sh --preset "$preset" all

# Sanitizer reports go to files, so that one from a child process fails the run too.
report_directory=$PWD/build/$preset/sanitizer_reports
rm -rf "$report_directory" && mkdir "$report_directory"
export ASAN_OPTIONS="log_path='$report_directory/asan'"
export UBSAN_OPTIONS="log_path='$report_directory/ubsan':print_stacktrace=1"
export TSAN_OPTIONS="log_path='$report_directory/tsan':halt_on_error=1"
TSAN_OPTIONS+=":suppressions='$PWD/tests/fixtures/tsan_suppressions.txt'"

# The output of every test, for scripts/check_skips.sh.
output_path=build/$preset/test_output.log
rm -f "$output_path"

run_ctest() {
  local ctest_status=0
  ctest --test-dir "build/$preset" --parallel "$(scripts/job_count.sh)" --output-on-failure "$@" ||
    ctest_status=$?
  cat "build/$preset/Testing/Temporary/LastTest.log" >>"$output_path"
  return "$ctest_status"
}

status=0
if [[ $preset != ?san ]]; then
  run_ctest --no-tests=error "$@" || status=$?
else
  # Instrumented programs can be too slow for the deadlines that real_time tests assert, so here
  # only a sanitizer report or an abort fails those tests. The release build decides their
  # assertions.
  ASAN_OPTIONS+=:handle_abort=1 TSAN_OPTIONS+=:handle_abort=1 \
    run_ctest --label-regex real_time "$@" >"$report_directory/real_time_tests.log" ||
    echo "warning: a real_time test failed; see $report_directory/real_time_tests.log" >&2
  run_ctest --no-tests=error --label-exclude real_time "$@" || status=$?
fi
for report in "$report_directory"/*; do
  if [[ -f $report ]] &&
    grep -qE '(WARNING|ERROR|FATAL|SUMMARY): .*Sanitizer|runtime error: ' "$report"; then
    echo "error: sanitizer report $report:" >&2
    head -n 80 "$report" >&2
    status=1
  fi
done
exit "$status"
