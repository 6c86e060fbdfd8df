#!/usr/bin/python3
"""Runs a `fleetsim run` command with real processes, and measures the host meanwhile.

A missed [expect] limit (exit status 1) is only a warning if this process's own timer was late while
the command left at least half of the cores unused. Any other failure stands.

Usage: allow_missed_limits.py COMMAND...
"""

import os
import subprocess
import sys
import time

MISSED_LIMIT_STATUS = 1
PERIOD_S = 0.005
MAX_LATE_FRACTION = 0.001
MAX_COMMAND_CPU_FRACTION = 0.5


def is_host_overloaded(late_fraction: float, command_cpu_fraction: float) -> bool:
    return late_fraction > MAX_LATE_FRACTION and command_cpu_fraction <= MAX_COMMAND_CPU_FRACTION


def main() -> int:
    start_s = time.monotonic()
    missed_period_count = 0
    with subprocess.Popen(sys.argv[1:]) as process:
        wake_time_s = time.monotonic()
        while process.poll() is None:
            time.sleep(PERIOD_S)
            due_time_s, wake_time_s = wake_time_s + PERIOD_S, time.monotonic()
            missed_period_count += int((wake_time_s - due_time_s) / PERIOD_S)
    duration_s = time.monotonic() - start_s
    late_fraction = missed_period_count * PERIOD_S / duration_s
    command_cpu_s = os.times().children_user + os.times().children_system
    command_cpu_fraction = command_cpu_s / duration_s / len(os.sched_getaffinity(0))
    print(f"host: late_fraction = {late_fraction:.4f}, "
          f"command_cpu_fraction = {command_cpu_fraction:.2f}", file=sys.stderr)
    if process.returncode == MISSED_LIMIT_STATUS and is_host_overloaded(late_fraction,
                                                                        command_cpu_fraction):
        print("warning: the run missed an [expect] limit on an overloaded host", file=sys.stderr)
        return 0
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
