#!/usr/bin/env bash
# Prints the number of parallel jobs: $FLEETBRAIN_JOBS if set, else one per usable core and per
# 1.5 GiB of memory, within the limits of the process's cgroup.
# Usage: job_count.sh [JOBS_PER_CORE]
set -euo pipefail

if [[ -n ${FLEETBRAIN_JOBS:-} ]]; then
  echo "$FLEETBRAIN_JOBS"
  exit 0
fi
core_count=$(nproc)
if [[ -r /sys/fs/cgroup/cpu.max ]] && read -r quota period </sys/fs/cgroup/cpu.max &&
  [[ $quota != max ]] && ((quota < core_count * period)); then
  core_count=$(((quota + period - 1) / period))
fi
memory_kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
if [[ -r /sys/fs/cgroup/memory.max ]] && read -r limit_bytes </sys/fs/cgroup/memory.max &&
  [[ $limit_bytes != max ]] && ((limit_bytes / 1024 < memory_kib)); then
  memory_kib=$((limit_bytes / 1024))
fi
job_count=$((memory_kib / (1536 * 1024)))
max_job_count=$((core_count * ${1:-1}))
echo $((job_count < 1 ? 1 : job_count < max_job_count ? job_count : max_job_count))
