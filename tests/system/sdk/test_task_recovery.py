"""Tasks across a restore and an operator's resolutions, with a real robot runtime."""

import json
from pathlib import Path

import pytest

from arm_driver import list_picked_tasks, run_until, run_until_saved, start_runtime, submit_task
from fleetbrain.client import ApiError, Client
from fleetbrain.robot import PickOutcome, PickState
from local_cluster import LocalCluster, wait_until
from record_files import list_records
from toy_arm import ToyArm


def read_feed(cluster: LocalCluster, cursor: str) -> tuple[list[str], str]:
    """Returns the task ids after `cursor` and the next cursor, reading one pick per request."""
    task_ids: list[str] = []
    while True:
        target = f"/v1/sites/north/picks?limit=1&after={cursor}"
        page = cluster.send_request("GET", target).parse_json()
        cursor = page["next"]
        if not page["picks"]:
            return task_ids, cursor
        task_ids.append(page["picks"][0]["task_id"])


def create_doubt(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda output: output.pick_state == PickState.PERMITTED
                  and runtime.report_outcome(PickOutcome.UNKNOWN))
        run_until_saved(arm, 1)


def create_client(cluster: LocalCluster) -> Client:
    return Client(f"http://{cluster.get_api_address(0)}", cluster.token, "north")


def list_unreported_reasons(client: Client) -> list[str]:
    return [robot.reason for robot in wait_until(client.get_hold).robots]


def test_resubmission_after_a_restore_repeats_no_pick(cluster: LocalCluster,
                                                      tmp_path: Path) -> None:
    backup_path = tmp_path / "north.backup"
    cluster.run_command("ledger", "backup", "north", backup_path)
    for task_id in ("t1", "t2"):
        submit_task(cluster, task_id)
    with start_runtime(cluster) as runtime:
        run_until_saved(ToyArm(runtime), 2)
    _, cursor = read_feed(cluster, "0")

    cluster.restore_site(backup_path)
    tasks = json.dumps([{"id": task_id} for task_id in ("t1", "t2", "t3")])
    cluster.run_command("task", "submit", "north", "--file", "-", input_text=tasks)

    with start_runtime(cluster) as runtime, create_client(cluster) as client:
        arm = ToyArm(runtime)
        run_until(arm, lambda _: not list_unreported_reasons(client))
        client.resume_ledger(wait_until(client.get_hold))
        task = run_until(arm, lambda output: output.task).task
        assert task is not None and task.id == "t3"
        run_until_saved(arm, 3)
    assert list_picked_tasks(cluster) == ["t1", "t2", "t3"]
    assert read_feed(cluster, cursor)[0] == ["t3"]


def test_resolution_outlives_a_restore_and_the_robots_disk(cluster: LocalCluster,
                                                           tmp_path: Path) -> None:
    task_id = "\N{GRINNING FACE}/." * 21 + "id"  # The longest id, of 128 bytes.
    cluster.run_command("ledger", "backup", "north", tmp_path / "backup")
    submit_task(cluster, task_id)
    create_doubt(cluster)
    (cluster.directory / "journal").unlink()
    with start_runtime(cluster) as runtime, create_client(cluster) as client:
        arm = ToyArm(runtime)
        run_until(arm, lambda _: client.get_task(task_id).state == "in_doubt")
        client.resolve_task(client.get_task(task_id), "picked")
        _, cursor = read_feed(cluster, "0")
        wait_until(lambda: list_records(cluster.directory / "secrets", "*.resolved"))
        cluster.restore_site(tmp_path / "backup")
        assert client.submit_task(task_id, payload={}).state == "picked"
        assert list_picked_tasks(cluster) == [task_id]
        assert read_feed(cluster, cursor)[0] == []
        run_until(arm, lambda _: list_unreported_reasons(client) == ["incomplete_journal"])
        hold = wait_until(client.get_hold)
        with pytest.raises(ApiError, match="409"):
            client.resume_ledger(hold)
        client.resume_ledger(hold, accept_unreported=[0])
        assert client.get_hold() is None


def test_repeated_requeue_leaves_a_later_doubt(cluster: LocalCluster) -> None:
    def requeue_attempt(attempt: int) -> bool:
        return cluster.send_request("POST", "/v1/sites/north/tasks/t1/resolve",
                                    {"resolution": "queued", "attempt": attempt}).status == 200

    submit_task(cluster, "t1")
    command = ["task", "resolve", "north", "t1", "queued"]
    create_doubt(cluster)
    wait_until(lambda: requeue_attempt(1))
    cluster.run_command(*command)
    create_doubt(cluster)
    assert "--attempt 2" in cluster.run_command(*command, expected_status=1).stderr
    assert "409" in cluster.run_command(*command, "--attempt", 2**32 + 2, expected_status=1).stderr
    assert cluster.run_json_command(*command, "--attempt", 1)["state"] == "in_doubt"
