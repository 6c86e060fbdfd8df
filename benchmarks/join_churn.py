#!/usr/bin/python3
"""Lets many brains join a local cluster and leave, and prints what its leader retains of them.

Usage: join_churn.py [JOIN_COUNT [CONCURRENT_COUNT]]
Each brain runs until the leader lists it. Half of them then get SIGTERM, and half SIGKILL.
"""

import re
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))

from local_cluster import (BINARY_DIRECTORY, TIMEOUT_S, LocalCluster,  # noqa: E402
                           start_process, wait_until)

SAMPLE_COUNT = 5
# Longer than any record of a departed brain lasts.
SETTLING_TIME_S = 15


def list_joined_ids(cluster: LocalCluster) -> set[int]:
    brains = cluster.send_request("GET", "/v1/sites/north/status").parse_json().get("brains", [])
    return {brain["id"] for brain in brains if brain["joined"]}


def cycle_brains(cluster: LocalCluster, count: int, known_ids: set[int]) -> float:
    """Returns the seconds from the start of the processes until the leader listed them all."""
    start_time = time.monotonic()
    arguments = [BINARY_DIRECTORY / "fleetbrain", "brain", "--config", cluster.config_path,
                 "--join", f"{cluster.host}:{cluster.base_port + 1}", "--zone", "cloud"]
    processes = [start_process(arguments, cluster.directory / "joined.log") for _ in range(count)]
    wait_until(lambda: len(list_joined_ids(cluster) - known_ids) >= count)
    join_time_s = time.monotonic() - start_time
    known_ids |= list_joined_ids(cluster)
    for index, process in enumerate(processes):
        process.send_signal(signal.SIGTERM if index % 2 == 0 else signal.SIGKILL)
    for process in processes:
        process.wait(TIMEOUT_S)
    return join_time_s


def describe_leader(cluster: LocalCluster) -> str:
    leader_id = cluster.find_leader()
    directory = Path(f"/proc/{cluster.processes[leader_id].pid}")
    memory_kib = re.findall(r"RssAnon:\s*(\d+)", (directory / "status").read_text())[0]
    metrics = cluster.send_request("GET", "/metrics", brain_id=leader_id).text
    return (f"leader={leader_id} memory_kib={memory_kib} "
            f"descriptors={len(list((directory / 'fd').iterdir()))} "
            f"metric_lines={len(metrics.splitlines())} "
            f"joined_brains_in_status={len(list_joined_ids(cluster))}")


def main() -> None:
    join_count = int(sys.argv[1]) if len(sys.argv) > 1 else 10_000
    concurrent_count = int(sys.argv[2]) if len(sys.argv) > 2 else 40
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory))
        cluster.bootstrap_brains()
        try:
            cluster.start_brains()
            known_ids: set[int] = set()
            for sample_index in range(1, SAMPLE_COUNT + 1):
                join_times_s = [cycle_brains(cluster, concurrent_count, known_ids)]
                while len(known_ids) < join_count * sample_index / SAMPLE_COUNT:
                    join_times_s.append(cycle_brains(cluster, concurrent_count, known_ids))
                time.sleep(SETTLING_TIME_S)
                print(f"joins={len(known_ids)} median_join_s={statistics.median(join_times_s):.2f}",
                      describe_leader(cluster), flush=True)
        finally:
            cluster.stop_brains()


if __name__ == "__main__":
    main()
