"""What the ledger benchmarks share: a cluster, write load, and the check of its records."""

import os
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from local_cluster import BINARY_DIRECTORY, LocalCluster, start_process

TASKS = "/v1/sites/north/tasks"


class Write(NamedTuple):
    record_id: str
    start_s: float
    end_s: float
    attempt_count: int


def read_clock() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def get_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * fraction))]


def describe_latencies(durations_s: Sequence[float]) -> str:
    return (f"p50 {get_quantile(durations_s, 0.5) * 1000:.2f} ms, "
            f"p99 {get_quantile(durations_s, 0.99) * 1000:.2f} ms, "
            f"max {max(durations_s) * 1000:.1f} ms")


def describe_host() -> str:
    return f"{len(os.sched_getaffinity(0))} cores, load average {os.getloadavg()[0]:.1f}"


@contextmanager
def create_cluster(replica_count: int = 3,
                   binary_directory: Path = BINARY_DIRECTORY) -> Iterator[LocalCluster]:
    """Yields a cluster that is not bootstrapped. No robot takes tasks, so its queue is long."""
    with tempfile.TemporaryDirectory(prefix="fleetbrain-benchmark-") as directory:
        cluster = LocalCluster(Path(directory), replica_count, replica_count=replica_count,
                               binary_directory=binary_directory)
        cluster.edit_config("max_queued_tasks = 200000", "max_queued_tasks = 20000000")
        try:
            yield cluster
        finally:
            cluster.stop_brains()


@contextmanager
def run_load(*arguments: object, token: str = "") -> Iterator[list[Write]]:
    """Runs ledger_load. The yielded list holds the acknowledged writes once the block has ended."""
    writes: list[Write] = []
    with tempfile.NamedTemporaryFile("r") as output:
        process = start_process([BINARY_DIRECTORY / "ledger_load", *arguments], Path(output.name),
                                {"FLEETBRAIN_TOKEN": token})
        try:
            yield writes
        finally:
            process.terminate()
        if process.wait() != 0:
            raise subprocess.SubprocessError(f"ledger_load failed: {output.read(1000)}")
        for line in output:
            record_id, start_ns, end_ns, attempt_count = line.split()
            writes.append(Write(record_id, int(start_ns) / 1e9, int(end_ns) / 1e9,
                                int(attempt_count)))


def check_records(writes: Iterable[Write], stored_ids: set[str]) -> None:
    missing_ids = {write.record_id for write in writes} - stored_ids
    if missing_ids:
        raise SystemExit(f"error: {len(missing_ids)} acknowledged records are missing")


def read_term(cluster: LocalCluster) -> int:
    status = cluster.run_json_command("ledger", "status", "north")
    return max(int(replica["term"]) for replica in status["replicas"])


def read_queued_ids(cluster: LocalCluster) -> set[str]:
    task_ids: set[str] = set()
    after = ""
    while after is not None:
        page = cluster.send_request(
            "GET", f"{TASKS}?state=queued&limit=1000&after={after}").parse_json()
        task_ids.update(task["id"] for task in page["tasks"])
        after = page["next"]
    return task_ids
