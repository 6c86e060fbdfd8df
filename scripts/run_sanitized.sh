#!/usr/bin/env bash
# Runs a command, and fails if it fails or if any of its processes has a sanitizer report.
# Usage: run_sanitized.sh [--reports-only] REPORT_DIRECTORY COMMAND...
# Instrumented programs can be too slow for the deadlines that real_time tests assert. With
# --reports-only, only a sanitizer report or an abort fails the command.
set -euo pipefail

abort_option=
if [[ $1 == --reports-only ]]; then
  abort_option=:handle_abort=1
  shift
fi
report_directory=$(realpath --canonicalize-missing "$1")
shift
rm -rf "$report_directory" && mkdir -p "$report_directory"
suppressions_path=$(realpath "$(dirname "$0")/../tests/fixtures/tsan_suppressions.txt")
export ASAN_OPTIONS="log_path='$report_directory/asan'$abort_option"
export UBSAN_OPTIONS="log_path='$report_directory/ubsan':print_stacktrace=1"
export TSAN_OPTIONS="log_path='$report_directory/tsan':halt_on_error=1$abort_option"
TSAN_OPTIONS+=":suppressions='$suppressions_path'"

status=0
if [[ -z $abort_option ]]; then
  "$@" || status=$?
elif ! "$@" 2>&1 | tee "$report_directory/output.log"; then
  echo "warning: a real_time test failed under a sanitizer; the release build decides it" >&2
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
