#!/usr/bin/env bash
# Downloads and runs the Redocly CLI. Usage: redocly.sh ARGUMENT...
set -euo pipefail
cd "$(dirname "$0")/.."

# Debian 12's Node.js is too old for it.
if ! command -v npx >/dev/null; then
  PATH=$(scripts/create_conda_environment.sh nodejs scripts/nodejs_environment.txt)/bin:$PATH
fi
REDOCLY_TELEMETRY=off REDOCLY_SUPPRESS_UPDATE_NOTICE=true \
  exec npx --yes --prefer-offline @redocly/cli@2.87.0 "$@"
