"""Arms that make ledger calls only, and the task feed that keeps them busy."""

import itertools
import multiprocessing
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from fleetbrain.client import Client, NewTask
from local_cluster import BINARY_DIRECTORY, LocalCluster, start_process
from write_load import read_clock

ARMS_PER_PROCESS = 5000
FEED_INTERVAL_S = 0.05
PINNED_FRACTION = 0.1


class ArmRecord(NamedTuple):
    start_s: float
    end_s: float
    task_id: str


def create_client(cluster: LocalCluster) -> Client:
    urls = [cluster.get_api_url(brain_id) for brain_id in range(cluster.brain_count)]
    return Client(urls, cluster.token, "north")


@contextmanager
def run_arms(cluster: LocalCluster, arm_count: int) -> Iterator[dict[str, list[ArmRecord]]]:
    """Powers all arms on at once. After the block, the yielded map holds their records by kind."""
    records: dict[str, list[ArmRecord]] = defaultdict(list)
    processes = {}
    for first_id in range(0, arm_count, ARMS_PER_PROCESS):
        path = cluster.directory / f"arms-{first_id}.log"
        count = min(ARMS_PER_PROCESS, arm_count - first_id)
        processes[path] = start_process(
            [BINARY_DIRECTORY / "ledger_arms", cluster.config_path, first_id, count], path)
    try:
        yield records
    finally:
        for process in processes.values():
            process.terminate()
    for path, process in processes.items():
        if process.wait() != 0:
            raise subprocess.SubprocessError(f"ledger_arms failed: {path.read_text()[:1000]}")
        for line in path.read_text().splitlines():
            kind, start_ns, end_ns, task_id = line.split(" ")
            records[kind].append(ArmRecord(int(start_ns) / 1e9, int(end_ns) / 1e9, task_id))


def feed_tasks(cluster: LocalCluster, arm_count: int, tasks_per_s: float) -> None:
    start_s = read_clock()
    submitted_count = 0
    with create_client(cluster) as client:
        for step in itertools.count(1):
            time.sleep(max(0, start_s + step * FEED_INTERVAL_S - read_clock()))
            due_count = int((read_clock() - start_s) * tasks_per_s) - submitted_count
            submitted_count += due_count
            results = client.submit_tasks(
                NewTask(random.randbytes(8).hex(), payload={"bin": "A-12"},
                        robot=random.randrange(arm_count)
                        if random.random() < PINNED_FRACTION else None)
                for _ in range(due_count))
            assert all(result.is_accepted for result in results)


@contextmanager
def run_feed(cluster: LocalCluster, arm_count: int, tasks_per_arm_hour: float) -> Iterator[None]:
    """Submits tasks with random ids, a tenth of them pinned, from a process of its own."""
    process = multiprocessing.get_context("fork").Process(
        target=feed_tasks, args=(cluster, arm_count, arm_count * tasks_per_arm_hour / 3600))
    process.start()
    try:
        yield
        assert process.is_alive(), "the task feed has failed"
    finally:
        process.kill()
        process.join()
