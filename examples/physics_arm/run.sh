#!/usr/bin/env bash
# Runs run_picks.py with the given options.
exec "$(dirname "$0")/python.sh" "$(dirname "$0")/run_picks.py" "$@"
