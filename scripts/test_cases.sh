#!/usr/bin/env bash
# Builds this source and the releases, and runs the reproductions of bugs in tests/cases. Needs root.
# Usage: test_cases.sh [ARGUMENT...]; see tests/cases/run_cases.py --help.
set -euo pipefail
cd "$(dirname "$0")/.."

((EUID == 0)) || { echo "error: the cases need root, for namespaces and mounts" >&2 && exit 1; }
{
  scripts/install_packages.sh scripts/ci_packages.txt
  scripts/build_release.sh 0.3.0 0.4.0
  scripts/build.sh all
} >&2
exec tests/cases/run_cases.py "$@"
