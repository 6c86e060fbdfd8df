"""Failures reported for other systems that the cluster must exclude.

journal/reviews/field_reports.md lists all of them with their tests.
"""

import json
import pickle
import socket
import subprocess
from pathlib import Path
from typing import Any

import pytest

from fleet_run import read_report
from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until

TASKS_PATH = "/v1/sites/north/tasks"
SCENARIO = """
name = "field_report"
duration_s = 8
[brains]
count = 10
[wifi]
burst_interval_s = 0
[[sites]]
name = "north"
robots = 150
robots_per_access_point = 75
"""


def run_scenario(directory: Path, faults: list[dict[str, Any]]) -> Any:
    """Runs in virtual time, requires that every promise holds, and returns the report."""
    path = directory / "scenario.toml"
    path.write_text(SCENARIO + "".join(
        "[[faults]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fault.items())
        for fault in faults))
    subprocess.run([BINARY_DIRECTORY / "fleetsim", "run", path, "--virtual", "--threads", "1",
                    "--output", directory / "run"], check=True)
    return read_report(directory / "run")


def send_until_answered(cluster: LocalCluster, method: str, target: str, body: Any = None) -> Any:
    [response] = wait_until(lambda: [
        reply for reply in [cluster.send_request(method, target, body)] if reply.status != 503])
    assert response.status < 300, response.text
    return response.parse_json()


def test_wall_clock_offsets_between_hosts_cost_no_chunk(tmp_path: Path) -> None:
    report = run_scenario(tmp_path, [
        {"at_s": 1, "kind": "clock_jump", "target": "robots:north", "offset_ms": 3_600_000},
        {"at_s": 2, "kind": "clock_jump", "target": "brains:0-4", "offset_ms": -45}])
    assert report["avoidable_fallback_ppm"] == 0
    assert 0 < report["latency_p50_ms"] <= report["latency_p99_ms"] < 100


def test_robots_that_start_together_stall_nobody(tmp_path: Path) -> None:
    report = run_scenario(tmp_path, [
        {"at_s": 1, "kind": "robot_join", "site": "north", "count": 75},
        {"at_s": 3, "kind": "brain_pause", "target": "brain:7", "duration_s": 2}])
    assert report["avoidable_fallback_ppm"] == 0
    assert report["chunk_rate_hz"] > 9


def test_pickle_on_an_open_port_is_not_executed(cluster: LocalCluster, tmp_path: Path) -> None:
    marker_path = tmp_path / "marker"

    class Payload:
        def __reduce__(self) -> Any:
            return Path.touch, (marker_path,)

    payload = pickle.dumps(Payload())
    with socket.socket(type=socket.SOCK_DGRAM) as connection:
        connection.connect((cluster.host, cluster.base_port))
        connection.send(payload)
        assert cluster.send_request("POST", TASKS_PATH, payload, token="").status == 401
        assert cluster.send_request("POST", TASKS_PATH, payload).status == 400
        with pytest.raises(BlockingIOError):
            connection.recv(1500, socket.MSG_DONTWAIT)
    assert not marker_path.exists()
    cluster.wait_until_ready()


def test_accepted_task_survives_a_restart_of_every_brain(cluster: LocalCluster) -> None:
    send_until_answered(cluster, "POST", TASKS_PATH, {"id": "t1", "robot": 4, "payload": [1]})
    cluster.stop_brains()
    cluster.start_brains()
    task = send_until_answered(cluster, "GET", TASKS_PATH + "/t1")
    assert (task["state"], task["payload"]) == ("queued", [1])


def test_task_for_an_absent_robot_can_be_resent_and_cancelled(cluster: LocalCluster) -> None:
    for _ in range(2):
        send_until_answered(cluster, "POST", TASKS_PATH, {"id": "t1", "robot": 4})
    assert len(send_until_answered(cluster, "GET", TASKS_PATH + "?state=queued")["tasks"]) == 1
    send_until_answered(cluster, "POST", TASKS_PATH + "/t1/cancel")
    assert send_until_answered(cluster, "GET", TASKS_PATH + "/t1")["state"] == "cancelled"
