#!/usr/bin/env bash
# Installs missing packages and builds into build/PRESET/bin.
# Usage: build.sh [--preset release|asan|tsan] [TARGET...]
# The default targets are fleetbrain and fleetsim; the target "all" adds tests and benchmarks.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/parse_preset.sh
(($# > 0)) || set -- fleetbrain fleetsim

scripts/install_packages.sh scripts/packages.txt
cmake --preset "$preset" --log-level=WARNING >/dev/null
cmake --build "build/$preset" --parallel "$(scripts/job_count.sh)" --target "$@"
