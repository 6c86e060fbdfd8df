"""Restart time, memory, reads, backup and rebuild of three replicas, by the size of the history."""

import argparse
import http.client
import json
import random
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until
from write_load import (TASKS, check_records, create_cluster, describe_host, describe_latencies,
                        read_clock, read_queued_ids, run_load)

PICKS = "/v1/sites/north/picks"
PAGE_SIZE = 100
SAMPLE_COUNT = 3000


class TimedClient:
    """One kept connection to the leader, which records each request's latency."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.connection = http.client.HTTPConnection(cluster.get_api_address(cluster.find_leader()))
        self.headers = {"Authorization": f"Bearer {cluster.token}"}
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

    def print_latencies(self, name: str) -> None:
        print(f"  {name}: {describe_latencies(self.latencies_s)}", flush=True)
        self.latencies_s = []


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


def measure_requests(cluster: LocalCluster, pick_count: int) -> None:
    client = TimedClient(cluster)
    picks = []
    for _ in range(SAMPLE_COUNT):
        after = random.randrange(pick_count - PAGE_SIZE)
        page = client.send_request(f"{PICKS}?after=0-{after}&limit={PAGE_SIZE}", 200)["picks"]
        assert [pick["sequence"] - after for pick in page] == list(range(1, PAGE_SIZE + 1))
        picks.append(random.choice(page))
    client.print_latencies(f"feed page of {PAGE_SIZE}")
    for pick in picks:
        task = client.send_request(f"{TASKS}/{pick['task_id']}", 200)
        assert (task["id"], task["state"]) == (pick["task_id"], "picked")
    client.print_latencies("task lookup")
    for pick in picks:
        client.send_request(TASKS, 409, {"id": pick["task_id"], "priority": 1})
    client.print_latencies("refused duplicate id")
    for _ in picks:
        client.send_request(TASKS, 201, {"id": random.randbytes(8).hex()})
    client.print_latencies("new task")


def measure_start(cluster: LocalCluster, brain_id: int) -> float:
    """Starts the brain, and returns the seconds until it has caught up."""
    start_s = read_clock()
    cluster.start_brain(brain_id)
    wait_until(lambda: cluster.send_request("GET", "/readyz", brain_id=brain_id).status == 200,
               timeout_s=3600)
    return read_clock() - start_s


def read_peak_memory_mib(cluster: LocalCluster) -> int:
    texts = [Path(f"/proc/{process.pid}/status").read_text()
             for process in cluster.processes.values()]
    return max(int(re.findall(r"VmHWM:\s*(\d+)", text)[0]) for text in texts) >> 10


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
    print(f"  peak resident memory of any replica: {read_peak_memory_mib(cluster)} MiB")
    # The remaining reads must come from the rebuilt replica.
    cluster.run_command("ledger", "set-members", "north", follower_id)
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
    for pick_count in parser.parse_args().picks:
        print(f"{pick_count} picks, {describe_host()}", flush=True)
        with create_cluster() as cluster:
            preload_replicas(cluster, pick_count)
            cluster.start_brains()
            measure_requests(cluster, pick_count)
            measure_recovery(cluster)
            print("  from the rebuilt replica alone:")
            measure_requests(cluster, pick_count)
            measure_backup(cluster, pick_count)


if __name__ == "__main__":
    main()
