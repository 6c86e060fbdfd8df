"""Runs the toy arm of examples/toy_arm against a LocalCluster."""

import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from fleetbrain.robot import CommandSource, Joint, RobotRuntime, TickOutput
from local_cluster import TIMEOUT_S, LocalCluster, wait_until
from toy_arm import JOINTS, ToyArm


def enroll_robot(cluster: LocalCluster) -> tuple[Path, Path]:
    """Returns the paths of the credentials and of the journal of robot 0 in the site north."""
    credentials_path = cluster.directory / "north-0.toml"
    if not credentials_path.exists():
        cluster.run_command("robot", "enroll", "north", 0, "--output-directory", cluster.directory)
    return credentials_path, cluster.directory / "journal"


def start_runtime(cluster: LocalCluster, joints: Sequence[Joint] = JOINTS,
                  **options: Any) -> RobotRuntime:
    return RobotRuntime(joints, *enroll_robot(cluster), **options)


def run_until(arm: ToyArm, predicate: Callable[[TickOutput], object]) -> TickOutput:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate(output := arm.run_tick()):
        status = arm.runtime.get_status()
        assert time.monotonic() < deadline, (status.state, status.refusal, output.pick_state)
    return output


def run_until_cloud_control(arm: ToyArm) -> TickOutput:
    return run_until(arm, lambda output: output.source == CommandSource.CHUNK)


def run_until_saved(arm: ToyArm, outcome_count: int) -> None:
    run_until(arm, lambda _: arm.runtime.get_status().counters.saved_outcome_count >= outcome_count)


def submit_task(cluster: LocalCluster, task_id: str, payload: Any = None) -> None:
    task = {"id": task_id, "payload": payload or {}}
    wait_until(lambda: cluster.send_request("POST", "/v1/sites/north/tasks", task).status < 300)


def list_picked_tasks(cluster: LocalCluster) -> list[str]:
    def get_feed() -> Any:
        response = cluster.send_request("GET", "/v1/sites/north/picks")
        return response.status == 200 and response.parse_json()

    feed: Any = wait_until(get_feed)
    return [pick["task_id"] for pick in feed["picks"]]
