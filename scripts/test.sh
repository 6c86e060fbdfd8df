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

# Sanitizer reports go to files, so that one from a child process fails the run too.
report_directory=$PWD/build/$preset/sanitizer_reports
rm -rf "$report_directory" && mkdir "$report_directory"
export ASAN_OPTIONS="log_path='$report_directory/asan'"
export UBSAN_OPTIONS="log_path='$report_directory/ubsan':print_stacktrace=1"
export TSAN_OPTIONS="log_path='$report_directory/tsan':halt_on_error=1"
TSAN_OPTIONS+=":suppressions='$PWD/tests/support/tsan_suppressions.txt'"

status=0
ctest --test-dir "build/$preset" --parallel "$(scripts/job_count.sh)" --output-on-failure \
  --no-tests=error "$@" || status=$?
for report in "$report_directory"/*; do
  if [[ -f $report ]] && grep -qE 'SUMMARY|runtime error' "$report"; then
    echo "error: sanitizer report $report:" >&2
    head -n 80 "$report" >&2
    status=1
  fi
done
exit "$status"
