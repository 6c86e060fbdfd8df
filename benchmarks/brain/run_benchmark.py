#!/usr/bin/python3
"""Measures real brain processes under simulated arms, with the checker on.

  capacity  One brain with an instant policy, pinned to one core. A second, drained brain holds the
            site's ledger, unless --with-replica puts that on the same core.
  usual     Brains at 27 arms each with the default policy; CPU per chunk and resident memory.
"""

import argparse
import os
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from fleet_run import FleetRun  # noqa: E402
from local_cluster import LocalCluster  # noqa: E402

USUAL_ARM_COUNT = 27
INSTANT_POLICY = {"batch_base_ms = 8": "batch_base_ms = 0", "per_robot_ms = 2": "per_robot_ms = 0",
                  "stall_probability = 0.001": "stall_probability = 0",
                  "max_batch = 8": "max_batch = 256"}


@dataclass
class Sample:
    time_s: float
    cpu_s: float
    chunk_count: float
    resident_mib: float
    has_replica: bool
    is_leader: bool


BRAIN_GROUPS: dict[str, Callable[[Sample], bool]] = {
    "without a replica": lambda sample: not sample.has_replica,
    "with a replica": lambda sample: sample.has_replica,
    "  followers": lambda sample: sample.has_replica and not sample.is_leader,
    "  leader": lambda sample: sample.is_leader,
}


def read_metrics(cluster: LocalCluster, brain_id: int) -> dict[str, float]:
    lines = cluster.send_request("GET", "/metrics", brain_id=brain_id).text.splitlines()
    samples = (line.rsplit(maxsplit=1) for line in lines if line[0] != "#")
    return {name: float(value) for name, value in samples}


def read_sample(cluster: LocalCluster, brain_id: int) -> Sample:
    values = read_metrics(cluster, brain_id)
    return Sample(time.monotonic(), values["process_cpu_seconds_total"],
                  values["fleetbrain_chunks_total"],
                  values["process_resident_memory_bytes"] / 2**20,
                  any(name.startswith("fleetbrain_replica_") for name in values),
                  any(name.startswith("fleetbrain_replica_leader") and value == 1
                      for name, value in values.items()))


def print_usage(label: str, intervals: list[tuple[Sample, Sample]]) -> None:
    cpu_s = sum(end.cpu_s - start.cpu_s for start, end in intervals)
    chunk_count = sum(end.chunk_count - start.chunk_count for start, end in intervals)
    elapsed_s = sum(end.time_s - start.time_s for start, end in intervals)
    print(f"{label}: {cpu_s / chunk_count * 1e6:.1f} us per chunk, {cpu_s / elapsed_s:.1%} of a "
          f"core, at most {max(end.resident_mib for _, end in intervals):.1f} MiB resident")


def pin_process(process_id: int, cores: set[int]) -> None:
    for thread_id in os.listdir(f"/proc/{process_id}/task"):
        os.sched_setaffinity(int(thread_id), cores)


def isolate_last_brain(cluster: LocalCluster) -> None:
    """Makes the last brain serve every arm, on a core that nothing else of this run uses."""
    *other_ids, last_id = cluster.processes
    core = max(os.sched_getaffinity(0))
    other_cores = os.sched_getaffinity(0) - {core}
    os.sched_setaffinity(0, other_cores)
    pin_process(cluster.processes[last_id].pid, {core})
    for brain_id in other_ids:
        pin_process(cluster.processes[brain_id].pid, other_cores)
        cluster.run_command("brain", "drain", brain_id)


def measure_cluster(cluster: LocalCluster, arm_count: int, duration_s: float) -> None:
    with FleetRun(cluster, "north", arm_count, duration_s) as run:
        run.wait_for_phase("measuring")
        starts = [read_sample(cluster, brain_id) for brain_id in cluster.processes]
        time.sleep(duration_s - 2)
        ends = [read_sample(cluster, brain_id) for brain_id in cluster.processes]
        report = run.wait_for_report()
    print(f"{arm_count} arms, load average {os.getloadavg()[0]:.0f}:", ", ".join(
        f"{key} {report[key]:.4g}" for key in ["chunk_rate_hz", "latency_p99_ms", "picks_saved",
                                               "avoidable_fallback_ppm", "late_tick_fraction"]))
    for label, is_in_group in BRAIN_GROUPS.items():
        intervals = [(start, end) for start, end in zip(starts, ends)
                     if is_in_group(end) and end.chunk_count > start.chunk_count]
        if intervals:
            print_usage(label, intervals)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["capacity", "usual"])
    parser.add_argument("--arms", type=int, default=5000, help="for capacity (default 5000)")
    parser.add_argument("--with-replica", action="store_true", help="for capacity")
    parser.add_argument("--brains", type=int, default=10, help="for usual (default 10)")
    parser.add_argument("--seconds", type=float, default=15, help="measured time (default 15)")
    arguments = parser.parse_args()
    is_capacity = arguments.mode == "capacity"
    with tempfile.TemporaryDirectory() as directory:
        brain_count = 1 if arguments.with_replica else 2
        cluster = (LocalCluster(Path(directory), brain_count, replica_count=1)
                   if is_capacity else LocalCluster(Path(directory), arguments.brains))
        for old_text, new_text in INSTANT_POLICY.items() if is_capacity else []:
            cluster.edit_config(old_text, new_text)
        cluster.bootstrap_brains()
        try:
            cluster.start_brains()
            if is_capacity:
                isolate_last_brain(cluster)
            arm_count = arguments.arms if is_capacity else USUAL_ARM_COUNT * arguments.brains
            measure_cluster(cluster, arm_count, arguments.seconds)
        finally:
            cluster.stop_brains()


if __name__ == "__main__":
    main()
