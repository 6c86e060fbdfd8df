#!/usr/bin/env bash
# Runs a `fleetsim run` command with real processes. If it misses an [expect] limit (exit status 1)
# and reports that the host was overloaded, the miss is only a warning. Any other failure stands.
# Usage: allow_missed_limits.sh COMMAND...
set -euo pipefail

status=0
summary=$("$@") || status=$?
echo "$summary"
if ((status == 1)) && grep -q '^warning: the host was overloaded' <<<"$summary"; then
  echo "warning: the run missed an [expect] limit on an overloaded host" >&2
  exit 0
fi
exit "$status"
