#!/usr/bin/env bash
# Installs missing packages and builds into build/PRESET/bin.
# Usage: build.sh [--preset release|incremental|asan|tsan|sdk|aarch64] [TARGET...]
# The default targets are fleetbrain and fleetsim; the target "all" adds tests and benchmarks.
# The presets sdk and aarch64 build only the robot SDK and its tests.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/parse_preset.sh
default_targets=(all)
case $preset in
  sdk) scripts/install_packages.sh scripts/sdk_packages.txt ;;
  aarch64)
    scripts/install_packages.sh scripts/sdk_packages.txt scripts/aarch64_packages.txt
    scripts/create_aarch64_sysroot.sh
    ;;
  *)
    scripts/install_packages.sh scripts/sdk_packages.txt scripts/packages.txt
    default_targets=(fleetbrain fleetsim)
    ;;
esac
(($# > 0)) || set -- "${default_targets[@]}"

# CI stages run concurrently, and a build directory allows only one build at a time.
mkdir -p "build/$preset"
exec 9<"build/$preset"
flock 9
# A CTest that starts while CMake configures its directory fails. Ninja configures again when any
# other input has changed.
if [[ ! build/$preset/build.ninja -nt CMakePresets.json ]]; then
  cmake --preset "$preset" --log-level=WARNING >/dev/null
fi
cmake --build "build/$preset" --parallel "$(scripts/job_count.sh)" --target "$@"
