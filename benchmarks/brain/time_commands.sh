#!/usr/bin/env bash
# Times the operator's commands against a running cluster. It submits tasks and enrolls robots.
# Usage: time_commands.sh CONFIG_FILE SITE
set -euo pipefail
export FLEETBRAIN_CONFIG=${1:?usage: time_commands.sh CONFIG_FILE SITE}
site=${2:?usage: time_commands.sh CONFIG_FILE SITE}
program=$(dirname "$0")/../../build/release/bin/fleetbrain
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

time_command() {
  local TIMEFORMAT="%3R s  ${*/$work_directory/DIRECTORY}"
  time "$program" "$@" >/dev/null
}

seq -f "{\"id\": \"timed-$$-%g\", \"priority\": -1000}" 50000 >"$work_directory/50000-tasks"
time_command config check
time_command status
time_command brain list
time_command ledger status "$site"
time_command robot enroll "$site" 0-999 --output-directory "$work_directory"
time_command robot list "$site"
time_command robot show "$site" 0
time_command task submit "$site" "timed-$$"
time_command task show "$site" "timed-$$"
time_command task submit "$site" --file "$work_directory/50000-tasks"
time_command task list "$site" --state in_doubt
time_command task list "$site" --limit 50000
time_command picks "$site" --limit 100000
time_command config reload
