"""Robots' ledger calls, elections and memory while API clients overload all three replicas.

Each load runs on a new cluster. Every acknowledged task must be counted by the ledger.
"""

import argparse
import http.client
import itertools
import json
import multiprocessing
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from arm_load import create_client, run_arms
from fleetbrain.client import NewTask
from local_cluster import read_peak_memory_mib
from write_load import (TASKS, create_cluster, describe_host, describe_latencies, read_clock,
                        read_term)

PROCESS_COUNT = 8
ARM_COUNT = 500
WARMUP_S = 3
RETRY_DELAY_S = 1
ID_PLACEHOLDER = b"PREFIX"


class Load(NamedTuple):
    client_count: int
    target: str
    make_body: Callable[[], bytes] = bytes  # An empty body makes a GET request.


def make_bulk_body(task_count: int, payload: str | None = None) -> bytes:
    return json.dumps({"tasks": [{"id": f"{ID_PLACEHOLDER.decode()}-{index}", "payload": payload}
                                 for index in range(task_count)]}).encode()


LOADS = {
    "none": Load(0, TASKS),
    "bulk_8": Load(8, TASKS, lambda: make_bulk_body(10_000)),
    "bulk_160": Load(160, TASKS, lambda: make_bulk_body(10_000)),
    "bulk_8mb": Load(32, TASKS, lambda: make_bulk_body(1900, "x" * 4000)),
    "large_reads": Load(304, TASKS + "?limit=1000"),
    "invalid_8mb": Load(32, TASKS, lambda: b"[" + b'"",' * 2_700_000),
}


def run_client(address: str, token: str, target: str, body: bytes, client_index: int,
               end_s: float) -> Counter[str]:
    """Returns the count of each status, and of the created tasks."""
    counts: Counter[str] = Counter()
    connection = http.client.HTTPConnection(address, timeout=20)
    for request_index in itertools.takewhile(lambda _: read_clock() < end_s, itertools.count()):
        try:
            connection.request(
                "POST" if body else "GET", target,
                body.replace(ID_PLACEHOLDER, b"%d-%d" % (client_index, request_index)),
                {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            counts["created"] += response.read().count(b'"status":201')
            status = str(response.status)
        except (OSError, http.client.HTTPException):
            connection.close()
            status = "error"
        counts[status] += 1
        if status not in ("200", "400"):
            time.sleep(RETRY_DELAY_S)
    return counts


def run_clients(addresses: list[str], token: str, load_name: str, process_index: int,
                end_s: float) -> Counter[str]:
    load = LOADS[load_name]
    body = load.make_body()
    with ThreadPoolExecutor(max(1, load.client_count)) as executor:
        return sum(executor.map(
            lambda index: run_client(addresses[index % len(addresses)], token, load.target, body,
                                     index, end_s),
            range(process_index, load.client_count, PROCESS_COUNT)), Counter())


def measure_load(load_name: str, duration_s: float) -> None:
    with create_cluster() as cluster, multiprocessing.Pool(PROCESS_COUNT) as pool:
        cluster.bootstrap_brains()
        cluster.start_brains()
        addresses = [cluster.get_api_address(brain_id) for brain_id in cluster.processes]
        with create_client(cluster) as client, run_arms(cluster, ARM_COUNT) as records:
            first_results = client.submit_tasks(
                NewTask(f"first-{index}", payload="x" * 4000) for index in range(5000))
            time.sleep(WARMUP_S)
            first_term = read_term(cluster)
            start_s = read_clock()
            counts = sum(pool.starmap(run_clients, [
                (addresses, cluster.token, load_name, index, start_s + duration_s)
                for index in range(PROCESS_COUNT)]), Counter[str]())
            time.sleep(max(0, start_s + duration_s - read_clock()))
            elapsed_s = read_clock() - start_s
            election_count = read_term(cluster) - first_term
            stored_count = sum(day.submitted for day in client.get_counts()) - len(first_results)
        peak_mib = max(read_peak_memory_mib(process.pid) for process in cluster.processes.values())
    created_count = counts.pop("created", 0)
    if stored_count < created_count:
        raise SystemExit(f"error: {created_count} tasks were acknowledged, {stored_count} stored")
    latencies_s = [record.end_s - record.start_s for kind in ("sync", "permit", "pick")
                   for record in records[kind] if record.start_s >= start_s]
    print(f"  {load_name:12} robots' calls {describe_latencies(latencies_s)}; "
          f"{election_count} elections; peak {peak_mib} MiB; "
          f"{created_count / elapsed_s:.0f} tasks/s; statuses {dict(counts)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    print(describe_host())
    for _ in range(options.rounds):
        for load_name in options.loads:
            measure_load(load_name, options.seconds)


if __name__ == "__main__":
    main()
