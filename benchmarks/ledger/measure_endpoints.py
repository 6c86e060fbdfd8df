"""The latency of each endpoint and command, on a small site and on a large one that is picking."""

import argparse
import http.client
import json
import random
import time
from collections.abc import Callable
from typing import Any

from arm_load import run_arms, run_feed
from local_cluster import LocalCluster
from measure_history import preload_replicas
from write_load import create_cluster, describe_host, get_quantile, read_clock

SITE = "/v1/sites/north"
ABSENT_ROBOT_ID = 1_000_000
QUEUED_TASKS_PER_ARM = 5
TASKS_PER_ARM_HOUR = 200
WARMUP_S = 6


class Timer:
    """Calls a follower, so that each request takes the usual hop to the leader."""

    def __init__(self, cluster: LocalCluster, sample_count: int) -> None:
        address = cluster.get_api_address((cluster.find_leader() + 1) % cluster.brain_count)
        self.connection = http.client.HTTPConnection(address)
        self.headers = {"Authorization": f"Bearer {cluster.token}"}
        self.sample_count = sample_count
        self.results: dict[str, str] = {}

    def send_request(self, target: str, body: bytes | None = None) -> bytes:
        self.connection.request("GET" if body is None else "POST", target, body, self.headers)
        response = self.connection.getresponse()
        content = response.read()
        assert response.status < 300, content
        return content

    def time_calls(self, name: str, calls: list[Callable[[], Any]]) -> None:
        latencies_s = []
        for call in calls:
            start_s = read_clock()
            call()
            latencies_s.append(read_clock() - start_s)
        self.results[name] = " / ".join(
            f"{get_quantile(latencies_s, fraction) * 1000:.1f}" for fraction in (0.5, 0.99))

    def time_requests(self, name: str, make_request: Callable[[], tuple[str, Any]],
                      divisor: int = 1) -> None:
        """`make_request` returns the path below the site, and the body of a POST or None."""
        def prepare_call() -> Callable[[], bytes]:
            path, body = make_request()
            content = None if body is None else json.dumps(body).encode()
            return lambda: self.send_request(SITE + path, content)

        self.time_calls(name, [prepare_call() for _ in range(self.sample_count // divisor)])


def make_task() -> dict[str, Any]:
    """It is pinned to a robot that does not exist, so it stays queued."""
    return {"id": random.randbytes(8).hex(), "robot": ABSENT_ROBOT_ID, "payload": {"bin": "A-12"}}


def time_reads(timer: Timer, arm_count: int, pick_count: int) -> None:
    def draw_feed_path(limit: int) -> str:
        return f"/picks?after=0-{random.randrange(pick_count - limit)}&limit={limit}"

    def draw_task_path() -> str:
        page = json.loads(timer.send_request(SITE + draw_feed_path(1)))
        return f"/tasks/{page['picks'][0]['task_id']}"

    paths: dict[str, Callable[[], str]] = {
        "GET /tasks/{id}": draw_task_path,
        "GET /picks?limit=100": lambda: draw_feed_path(100),
        "GET /picks?limit=1000": lambda: draw_feed_path(1000),
        "GET /tasks": lambda: f"/tasks?after={random.getrandbits(15):04x}",
        "GET /tasks?limit=1000": lambda: f"/tasks?limit=1000&after={random.getrandbits(15):04x}",
        "GET /robots/{robot}": lambda: f"/robots/{random.randrange(arm_count)}",
    }
    for name, draw_path in paths.items():
        timer.time_requests(name, lambda: (draw_path(), None))
    for path in ("/tasks?state=queued", "/tasks?state=picked", "/tasks?state=in_doubt", "/counts",
                 "/status", "/status?history=600", "/robots", "/robots?limit=1000",
                 "/robots?mode=local", "/ledger"):
        timer.time_requests(f"GET {path}", lambda: (path, None))


def time_writes(timer: Timer) -> None:
    def prepare_cancel() -> tuple[str, Any]:
        task = make_task()
        timer.send_request(f"{SITE}/tasks", json.dumps(task).encode())
        return f"/tasks/{task['id']}/cancel", {}

    timer.time_requests("POST /tasks", lambda: ("/tasks", make_task()))
    timer.time_requests("POST /tasks, 1,000 tasks", divisor=10, make_request=lambda: (
        "/tasks", {"tasks": [make_task() for _ in range(1000)]}))
    timer.time_requests("POST /tasks/{id}/cancel", prepare_cancel)
    timer.time_requests("POST /robots/{robot}/disable",
                        lambda: (f"/robots/{ABSENT_ROBOT_ID}/disable", {}))


def time_commands(timer: Timer, cluster: LocalCluster) -> None:
    for command in ("status", "robot list north", "robot show north 1", "brain list",
                    "ledger status north", "task list north --state in_doubt"):
        timer.time_calls(f"fleetbrain {command}",
                         [lambda: cluster.run_command(*command.split())] * 10)
    timer.time_calls("GET /metrics", [lambda: cluster.send_request(
        "GET", "/metrics", brain_id=leader_id) for leader_id in [cluster.find_leader()] * 20])


def measure_site(arm_count: int, pick_count: int, sample_count: int) -> dict[str, str]:
    print(f"{arm_count} arms, {pick_count} picks, {describe_host()}", flush=True)
    with create_cluster() as cluster:
        preload_replicas(cluster, pick_count)
        cluster.start_brains()
        with run_arms(cluster, arm_count), run_feed(cluster, arm_count, TASKS_PER_ARM_HOUR):
            time.sleep(WARMUP_S)
            timer = Timer(cluster, sample_count)
            for _ in range(QUEUED_TASKS_PER_ARM):
                timer.send_request(f"{SITE}/tasks", json.dumps(
                    {"tasks": [make_task() for _ in range(min(arm_count, 10_000))]}).encode())
            time_reads(timer, arm_count, pick_count)
            time_commands(timer, cluster)
            time_writes(timer)
    return timer.results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arms", type=int, default=4000)
    parser.add_argument("--picks", type=int, default=10_000_000)
    parser.add_argument("--samples", type=int, default=200)
    arguments = parser.parse_args()
    small = measure_site(40, 10_000, arguments.samples)
    large = measure_site(arguments.arms, arguments.picks, arguments.samples)
    print("p50 / p99 in ms: small site, large site")
    for name, result in small.items():
        print(f"{name} | {result} | {large[name]}")


if __name__ == "__main__":
    main()
