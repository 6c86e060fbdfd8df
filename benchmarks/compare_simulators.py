#!/usr/bin/env python3
"""Compares the CPU time of several fleetsim builds that run the same command.

The builds take turns of 100 ms on one core, so that a busy host slows them all equally. On such a
host, consecutive runs of one build differ by 15%, and these ratios by about 2%.
"""

import argparse
import os
import shlex
import signal
import subprocess
import sys
import time

TURN_S = 0.1


def measure_cpu_times(commands: list[list[str]]) -> list[float]:
    """Returns each command's CPU seconds, those of its children included."""
    processes = {}
    cpu_times = [0.0] * len(commands)
    try:
        for index, command in enumerate(commands):
            processes[index] = subprocess.Popen(command, stdout=subprocess.DEVNULL, process_group=0)
            os.killpg(processes[index].pid, signal.SIGSTOP)
        while processes:
            for index, process in list(processes.items()):
                os.killpg(process.pid, signal.SIGCONT)
                time.sleep(TURN_S)
                exited_id, status, usage = os.wait4(process.pid, os.WNOHANG)
                if exited_id == 0:
                    os.killpg(process.pid, signal.SIGSTOP)
                    continue
                del processes[index]
                cpu_times[index] = usage.ru_utime + usage.ru_stime
                if status != 0:
                    sys.exit(f"{shlex.join(commands[index])} ended with status "
                             f"{os.waitstatus_to_exitcode(status)}")
    finally:
        for process in processes.values():
            os.killpg(process.pid, signal.SIGKILL)
    return cpu_times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("arguments", help="fleetsim's arguments; {} becomes the build's index")
    parser.add_argument("programs", nargs="+", help="paths of fleetsim; the first is the baseline")
    options = parser.parse_args()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    cpu_times = measure_cpu_times([[program, *shlex.split(options.arguments.format(index))]
                                   for index, program in enumerate(options.programs)])
    for program, cpu_time in zip(options.programs, cpu_times):
        print(f"{program}: {cpu_time:.2f} CPU seconds, ratio {cpu_time / cpu_times[0]:.3f}")


if __name__ == "__main__":
    main()
