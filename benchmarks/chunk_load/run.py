#!/usr/bin/python3
"""Runs one brain under arms without ticks, which check every chunk; prints one JSON line.

The brain has the last --brain-cores cores of the affinity mask. A second, drained brain holds the
ledger. With --surge-arms, more arms join for the middle third of the measured time, and each third
is reported. The exit status is 1 if a chunk was wrong. Build the targets fleetbrain and chunk_load
first.
"""

import argparse
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_cluster import BINARY_DIRECTORY, LocalCluster  # noqa: E402

SERVING_BRAIN_ID = 1
BOOTS_PER_S = 8000
PROCESS_REQUEST_HZ = 25_000  # One generator's share.
RECOVERY_WINDOW_S = 0.5
COUNTER_NAMES = ("requests", "chunks", "unusable", "refusals", "probes")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--brain-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--brain-cores", type=int, default=8)
    parser.add_argument("--arms", type=int, default=16_000)
    parser.add_argument("--surge-arms", type=int, default=0)
    parser.add_argument("--copies", type=int, default=0, help="of each request and chunk")
    parser.add_argument("--observation-bytes", type=int, default=256)
    parser.add_argument("--rate-hz", type=float, default=10)
    parser.add_argument("--min-rate-hz", type=float, default=5)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--max-batch", type=int, default=256)
    parser.add_argument("--batch-base-ms", type=float, default=0)
    parser.add_argument("--per-robot-ms", type=float, default=0)
    parser.add_argument("--warm-up-s", type=float, default=3)
    parser.add_argument("--duration-s", type=float, default=5)
    parser.add_argument("--trace", action="store_true", help="print the rates of each 0.5 s")
    return parser.parse_args()


def configure_cluster(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    text = cluster.config_path.read_text()
    for key in ("rate_hz", "min_rate_hz", "workers", "max_batch", "batch_base_ms", "per_robot_ms",
                "stall_probability"):
        text, match_count = re.subn(rf"(?m)^{key} = \S+", f"{key} = {getattr(arguments, key, 0)}",
                                    text)
        assert match_count > 0, key
    cluster.config_path.write_text(text)


def read_clock() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def read_thread_times(process_id: int) -> Counter[str]:
    """Returns the CPU nanoseconds of the process's threads, by name."""
    times: Counter[str] = Counter()
    for path in Path(f"/proc/{process_id}/task").iterdir():
        times[(path / "comm").read_text().strip()] += int(
            (path / "schedstat").read_text().split()[0])
    return times


class Generators:
    """The chunk_load processes of one run."""

    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.boot_end_s = read_clock() + 0.5 + (arguments.arms + arguments.surge_arms) / BOOTS_PER_S
        self.robot_count = 0
        self.processes: list[subprocess.Popen[str]] = []
        self.tables: list[Any] = []

    def start_arms(self, arm_count: int, start_s: float, end_s: float) -> None:
        process_count = math.ceil(arm_count * self.arguments.rate_hz / PROCESS_REQUEST_HZ)
        for index in range(process_count):
            count = (arm_count + index) // process_count
            command = [BINARY_DIRECTORY / "chunk_load", self.cluster.config_path, SERVING_BRAIN_ID,
                       self.robot_count, count, self.boot_end_s, start_s, end_s,
                       "--copies", self.arguments.copies,
                       "--observation-bytes", self.arguments.observation_bytes]
            self.processes.append(
                subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True))
            self.robot_count += count

    def wait_for_tables(self) -> None:
        for process in self.processes:
            lines = process.communicate()[0].splitlines()
            assert process.returncode == 0, f"chunk_load exited with {process.returncode}"
            self.tables.append(np.genfromtxt(lines, names=True))

    def compute_rate(self, name: str, start_s: float, end_s: float) -> float:
        return sum(float(np.diff(np.interp([start_s, end_s], table["time_s"], table[name]))[0])
                   for table in self.tables) / (end_s - start_s)

    def summarize_interval(self, start_s: float, end_s: float) -> dict[str, int]:
        return {f"{name}_hz": round(self.compute_rate(name, start_s, end_s))
                for name in COUNTER_NAMES}

    def measure_recovery_s(self, start_s: float, end_s: float, limit_hz: float) -> float:
        """Returns the time from start_s until the chunk rate stays above limit_hz."""
        times_s = np.arange(start_s, end_s - RECOVERY_WINDOW_S, 0.1)
        return round(max((time_s + RECOVERY_WINDOW_S - start_s for time_s in times_s
                          if self.compute_rate("chunks", time_s, time_s + RECOVERY_WINDOW_S)
                          < limit_hz), default=0), 1)


def measure_brain(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    generators = Generators(cluster, arguments)
    start_s = generators.boot_end_s + 0.5 + arguments.warm_up_s
    times_s = [start_s + arguments.duration_s * index / 3 for index in range(4)]
    end_s = times_s[-1]
    generators.start_arms(arguments.arms, start_s - arguments.warm_up_s, end_s + 0.2)
    generators.start_arms(arguments.surge_arms, times_s[1], times_s[2])
    samples = []
    for time_s in (start_s, end_s):
        time.sleep(max(0, time_s - read_clock()))
        samples.append(read_thread_times(cluster.processes[SERVING_BRAIN_ID].pid))
    metrics = cluster.send_request("GET", "/metrics", brain_id=SERVING_BRAIN_ID).text
    capacity_hz = float(re.findall(r"(?m)^fleetbrain_capacity_hertz (\S+)", metrics)[0])
    generators.wait_for_tables()
    if arguments.trace:
        for time_s in np.arange(start_s - arguments.warm_up_s, end_s - 0.4, 0.5):
            print(f"{time_s - start_s:5.1f}", generators.summarize_interval(time_s, time_s + 0.5))
    chunk_hz = max(generators.compute_rate("chunks", start_s, end_s), 1)
    thread_us = {name: nanoseconds / 1e3 / chunk_hz / arguments.duration_s
                 for name, nanoseconds in (samples[1] - samples[0]).most_common()}
    report: dict[str, Any] = {
        "capacity_hz": round(capacity_hz),
        "brain_us_per_chunk": round(sum(thread_us.values()), 1),
        "thread_us_per_chunk": {name: round(value, 1) for name, value in thread_us.items()
                                if value >= 0.1},
        "generator_us_per_chunk": round(
            1e6 * generators.compute_rate("cpu_s", start_s, end_s) / chunk_hz, 1),
        "wrong_count": int(sum(table["wrong"][-1] for table in generators.tables))}
    if arguments.surge_arms == 0:
        return report | generators.summarize_interval(start_s, end_s)
    for index, name in enumerate(("before", "surge", "after")):
        report[name] = generators.summarize_interval(times_s[index], times_s[index + 1])
    return report | {"recovery_s": generators.measure_recovery_s(
        times_s[2], end_s, 0.9 * report["before"]["chunks_hz"])}


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    if not 0 < arguments.brain_cores < len(cores):
        sys.exit(f"--brain-cores is {arguments.brain_cores}, expected 1 to {len(cores) - 1}")
    other_cores = cores[:-arguments.brain_cores]
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory), 2, replica_count=1,
                               binary_directory=arguments.brain_directory)
        configure_cluster(cluster, arguments)
        cluster.bootstrap_brains()
        try:
            for brain_id, brain_cores in enumerate((other_cores, cores[len(other_cores):])):
                os.sched_setaffinity(0, brain_cores)
                cluster.start_brain(brain_id)
            os.sched_setaffinity(0, other_cores)
            cluster.wait_until_ready()
            cluster.run_command("brain", "drain", 0)
            report = measure_brain(cluster, arguments)
        finally:
            cluster.stop_brains()
    print(json.dumps(report))
    sys.exit(report["wrong_count"] > 0)


if __name__ == "__main__":
    main()
