#!/usr/bin/python3
"""Measures one real brain with an instant policy under large observations, with the checker on.

The arms come from FLEETBRAIN_BINARY_DIRECTORY, so that either side can be another release.
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

# run_benchmark adds the directory of the other two modules to the path.
from run_benchmark import INSTANT_POLICY, read_metrics, read_sample
from fleet_run import FleetRun
from local_cluster import BINARY_DIRECTORY, LocalCluster


def start_pinned_brain(cluster: LocalCluster, core_count: int) -> None:
    """Gives the brain `core_count` cores, and this process and its later children the others."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-core_count:])
    cluster.start_brains()
    os.sched_setaffinity(0, cores[:-core_count] or cores)


def measure_brain(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    with FleetRun(cluster, "north", arguments.arms, arguments.seconds, tasks_per_robot_hour=0,
                  observation_bytes=arguments.bytes) as run:
        run.wait_for_phase("measuring")
        start = read_sample(cluster, 0)
        time.sleep(arguments.seconds - 1)
        end = read_sample(cluster, 0)
        metrics = read_metrics(cluster, 0)
        chunk_count = max(end.chunk_count - start.chunk_count, 1)
        cpu_s = (end.cpu_s - start.cpu_s) / chunk_count
        rate_hz = chunk_count / (end.time_s - start.time_s)
        print(f"{arguments.arms} x {arguments.bytes} B: {rate_hz * arguments.bytes / 1e6:.0f} MB/s,"
              f" {rate_hz / arguments.arms:.1f} Hz, {cpu_s * 1e6:.0f} us per request,"
              f" {cpu_s * 1e3 * 2**20 / arguments.bytes:.2f} ms per MiB,"
              f" load {metrics['fleetbrain_load_ratio']:.2f},"
              f" {metrics['fleetbrain_shed_robots']:.0f} shed,", end=" ", flush=True)
        print(f"{run.wait_for_report()['avoidable_fallback_ppm']:.0f} ppm")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arms", type=int, default=32)
    parser.add_argument("--bytes", type=int, default=1 << 20, help="of an observation")
    parser.add_argument("--cores", type=int, default=4, help="of the brain")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--brain-directory", type=Path, default=BINARY_DIRECTORY)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory), 1, binary_directory=arguments.brain_directory)
        for old_text, new_text in INSTANT_POLICY.items():
            cluster.edit_config(old_text, new_text)
        cluster.bootstrap_brains()
        try:
            start_pinned_brain(cluster, arguments.cores)
            measure_brain(cluster, arguments)
        finally:
            cluster.stop_brains()


if __name__ == "__main__":
    main()
