"""Restart time, memory, reads, backup and rebuild of three replicas, by the size of the history."""

import argparse
import http.client
import json
import random
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from local_cluster import BINARY_DIRECTORY, LocalCluster, read_peak_memory_mib, wait_until
from write_load import (TASKS, check_records, create_cluster, describe_host, describe_latencies,
                        read_clock, read_queued_ids, run_load)

PICKS = "/v1/sites/north/picks"
PAGE_SIZE = 100
SAMPLE_COUNT = 3000


class TimedClient:
    """One kept connection to the leader, which records each request's latency."""

    def __init__(self, cluster: LocalCluster, pick_count: int) -> None:
        self.connection = http.client.HTTPConnection(cluster.get_api_address(cluster.find_leader()))
        self.headers = {"Authorization": f"Bearer {cluster.token}"}
        self.pick_count = pick_count
        self.task_ids: list[str] = []  # From the feed, and not yet used.
        self.latencies_s: list[float] = []

    def send_request(self, target: str, expected_status: int, body: Any = None) -> Any:
        start_s = read_clock()
        self.connection.request("GET" if body is None else "POST", target,
                                None if body is None else json.dumps(body).encode(), self.headers)
        response = self.connection.getresponse()
        text = response.read()
        self.latencies_s.append(read_clock() - start_s)
        assert response.status == expected_status, text
        return json.loads(text)

    def read_page(self) -> None:
        after = random.randrange(self.pick_count - PAGE_SIZE)
        page = self.send_request(f"{PICKS}?after=0-{after}&limit={PAGE_SIZE}", 200)["picks"]
        assert [pick["sequence"] - after for pick in page] == list(range(1, PAGE_SIZE + 1))
        self.task_ids += [pick["task_id"] for pick in random.sample(page, 2)]

    def read_task(self) -> None:
        task_id = self.task_ids.pop()
        task = self.send_request(f"{TASKS}/{task_id}", 200)
        assert (task["id"], task["state"]) == (task_id, "picked")

    def submit_duplicate_task(self) -> None:
        self.send_request(TASKS, 409, {"id": self.task_ids.pop(), "priority": 1})

    def submit_new_task(self) -> None:
        self.send_request(TASKS, 201, {"id": random.randbytes(8).hex()})


def get_directory_bytes(directory: Path, pattern: str = "*") -> int:
    return sum(path.stat().st_size for path in directory.rglob(pattern))


def preload_replicas(cluster: LocalCluster, pick_count: int) -> None:
    start_s = read_clock()
    directory = cluster.get_data_directory(0)
    subprocess.run([BINARY_DIRECTORY / "ledger_preload", cluster.config_path, directory,
                    str(pick_count)], check=True)
    print(f"  preload: {read_clock() - start_s:.0f} s, "
          f"{get_directory_bytes(directory) / pick_count:.1f} bytes a pick on disk", flush=True)
    for brain_id in (1, 2):
        shutil.copytree(directory, cluster.get_data_directory(brain_id))
    subprocess.run(["sync", "--file-system", directory], check=True)


def measure_requests(clusters: dict[int, LocalCluster]) -> None:
    """The clusters take turns with each request, so that the host's noise reaches all alike."""
    clients = [TimedClient(cluster, pick_count) for pick_count, cluster in clusters.items()]
    for name, send_request in (
            (f"feed page of {PAGE_SIZE}", TimedClient.read_page),
            ("task lookup", TimedClient.read_task),
            ("refused duplicate id", TimedClient.submit_duplicate_task),
            ("new task", TimedClient.submit_new_task)):
        for client in clients * SAMPLE_COUNT:
            send_request(client)
        for client in clients:
            print(f"  {name}, {client.pick_count} picks: {describe_latencies(client.latencies_s)}",
                  flush=True)
            client.latencies_s = []


def measure_start(cluster: LocalCluster, brain_id: int) -> float:
    """Starts the brain, and returns the seconds until it has caught up."""
    start_s = read_clock()
    cluster.start_brain(brain_id)
    wait_until(lambda: cluster.send_request("GET", "/readyz", brain_id=brain_id).status == 200,
               timeout_s=3600)
    return read_clock() - start_s


def read_largest_peak_mib(cluster: LocalCluster) -> int:
    return max(read_peak_memory_mib(process.pid) for process in cluster.processes.values())


def measure_recovery(cluster: LocalCluster) -> None:
    """Restarts and then rebuilds a follower, while clients write a few hundred tasks a second."""
    leader_id = cluster.find_leader()
    follower_id = (leader_id + 1) % 3
    with run_load("--clients", 4, "--pause-ms", 10, cluster.get_api_address(leader_id),
                  token=cluster.token) as writes:
        restart_times_s = []
        for _ in range(3):
            time.sleep(1)
            cluster.stop_brain(follower_id)
            restart_times_s.append(measure_start(cluster, follower_id))
        print(f"  restart after SIGKILL, until ready: worst of 3 {max(restart_times_s):.2f} s")
        cluster.stop_brain(follower_id)
        shutil.rmtree(cluster.get_data_directory(follower_id))
        start_s = read_clock()
        print(f"  rebuild of an empty replica: {measure_start(cluster, follower_id):.1f} s")
        time.sleep(1)
    print("  writes during the rebuild: " + describe_latencies(
        [write.end_s - write.start_s for write in writes if write.end_s > start_s]), flush=True)
    print(f"  peak resident memory of any replica: {read_largest_peak_mib(cluster)} MiB")
    # The remaining reads must come from the rebuilt replica.
    cluster.run_command("ledger", "set-members", "north", follower_id,
                        "--accept-no-fault-tolerance")
    check_records(writes, read_queued_ids(cluster))


def measure_backup(cluster: LocalCluster, pick_count: int) -> None:
    path = cluster.directory / "north.backup"
    start_s = read_clock()
    cluster.run_command("ledger", "backup", "north", path)
    print(f"  backup: {read_clock() - start_s:.1f} s, "
          f"{path.stat().st_size / pick_count:.1f} bytes a pick", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--picks", type=int, nargs="+", default=[10_000, 55_000_000])
    with ExitStack() as stack:
        clusters = {pick_count: stack.enter_context(create_cluster())
                    for pick_count in parser.parse_args().picks}
        for pick_count, cluster in clusters.items():
            print(f"{pick_count} picks")
            preload_replicas(cluster, pick_count)
            cluster.start_brains()
        print(f"Requests, {describe_host()}")
        measure_requests(clusters)
        for pick_count, cluster in clusters.items():
            print(f"{pick_count} picks")
            measure_recovery(cluster)
            measure_backup(cluster, pick_count)
        print(f"Requests to the rebuilt replica alone, {describe_host()}")
        measure_requests(clusters)


if __name__ == "__main__":
    main()
