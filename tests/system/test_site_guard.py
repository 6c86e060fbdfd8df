"""`fleetsim run --cluster` against a site that has real tasks or robots."""

from pathlib import Path
from typing import Any

import pytest

from fleet_run import FleetRun
from local_cluster import BINARY_DIRECTORY, TIMEOUT_S, LocalCluster, start_process, wait_until

RUN_ERROR_STATUS = 2


def get_json(cluster: LocalCluster, path: str) -> Any:
    return cluster.send_request("GET", f"/v1/sites/north/{path}").parse_json()


def start_run(cluster: LocalCluster) -> FleetRun:
    return FleetRun(cluster, "north", robot_count=2, duration_s=300, tasks_per_robot_hour=0)


def assert_run_error(run: FleetRun, expected_text: str) -> None:
    assert run.process.wait(TIMEOUT_S) == RUN_ERROR_STATUS
    assert expected_text in run.log_path.read_text()


@pytest.mark.parametrize("task_id", ["aisle-1", "order-1"])
def test_refuses_a_site_with_an_open_real_task(cluster: LocalCluster, task_id: str) -> None:
    for submitted_id in ("fleetsim-1", "fleetsim-ü", task_id):
        cluster.run_command("task", "submit", "north", submitted_id)
    with start_run(cluster) as run:
        assert_run_error(run, f"task id={task_id} is real work")
    assert get_json(cluster, "robots")["robots"] == []


def test_stops_before_it_starts_a_real_task_that_arrives_later(cluster: LocalCluster) -> None:
    with start_run(cluster) as run:
        run.wait_for_phase("measuring")
        cluster.run_command("task", "submit", "north", "order-1", "--robot", 1)
        assert_run_error(run, "task id=order-1 is real work")
    wait_until(lambda: get_json(cluster, "tasks/order-1")["state"] == "queued")
    assert get_json(cluster, "picks")["picks"] == []


def test_refuses_a_site_with_a_real_robot(cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run_command("robot", "enroll", "north", 0, "--output-directory", tmp_path)
    with start_process([BINARY_DIRECTORY / "control_loop", tmp_path / "north-0.toml",
                        tmp_path / "journal"], tmp_path / "robot.log") as robot:
        try:
            boot_count = wait_until(lambda: get_json(cluster, "robots/0").get("boot_count"))
        finally:
            robot.kill()
    with start_run(cluster) as run:
        assert_run_error(run, "robot=0 is a real robot")
    assert get_json(cluster, "robots/0")["boot_count"] == boot_count
