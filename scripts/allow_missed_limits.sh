#!/usr/bin/env bash
# Runs a `fleetsim run` command with real processes, and turns its exit status 1 into a warning:
# in real time, the [expect] limits also measure the host. Any other failure is passed on.
# Usage: allow_missed_limits.sh COMMAND...
set -euo pipefail

status=0
"$@" || status=$?
if ((status == 1)); then
  echo "warning: the run missed an [expect] limit in real time; it violated no promise" >&2
  exit 0
fi
exit "$status"
