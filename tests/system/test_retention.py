"""`ledger archive` on a real cluster whose first tasks closed three days ago."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

from local_cluster import LocalCluster, make_clock_environment

TASKS_PATH = "/v1/sites/north/tasks"


def close_tasks(cluster: LocalCluster, task_ids: list[str]) -> None:
    cluster.run_command("task", "submit", "north", "--file", "-", input_text=json.dumps(
        [{"id": task_id, "payload": {"bin": task_id}} for task_id in task_ids]))
    for task_id in task_ids:
        assert cluster.send_request("POST", f"{TASKS_PATH}/{task_id}/cancel").status == 200


def test_archive_holds_each_purged_task(create_cluster: Callable[..., LocalCluster],
                                        tmp_path: Path) -> None:
    cluster = create_cluster()
    cluster.bootstrap_brains()
    for brain_id in range(3):
        cluster.start_brain(brain_id, make_clock_environment("-3d"))
    old_ids = [f"old-{index:03}" for index in range(300)]
    close_tasks(cluster, old_ids)
    cluster.run_command("task", "submit", "north", "open")
    cluster.stop_brains()
    cluster.start_brains()
    close_tasks(cluster, ["recent"])

    path = tmp_path / "north.jsonl.zst"
    assert "retention_days is not set" in cluster.run_command(
        "ledger", "archive", "north", path, expected_status=1).stderr
    cluster.edit_config("# retention_days = 90", "retention_days = 2")
    cluster.run_command("config", "reload")
    cluster.run_command("ledger", "archive", "north", tmp_path / "missing/file", expected_status=1)
    assert cluster.run_json_command("ledger", "archive", "north", path) == {
        "file": str(path), "archived": 300, "purged": 300}
    header, *tasks = map(json.loads, subprocess.check_output(["zstdcat", path]).splitlines())
    assert (header["format_version"], header["site"]) == (1, "north")
    assert [task["payload"]["bin"] for task in tasks] == old_ids
    assert cluster.run_json_command("ledger", "archive", "north", tmp_path / "b")["file"] is None
    assert list(tmp_path.iterdir()) == [path]

    cluster.run_command("ledger", "backup", "north", tmp_path / "backup")
    cluster.run_command("ledger", "backup", "verify", tmp_path / "backup")
    cluster.restore_site(tmp_path / "backup")
    assert [task["id"] for task in cluster.run_json_command("task", "list", "north")] == [
        "open", "recent"]
    results = cluster.send_request("POST", TASKS_PATH, {"tasks": [
        {"id": "old-000", "payload": {"bin": "old-000"}}, {"id": "old-001"},
    ]}).parse_json()["results"]
    assert [(result["status"], result.get("state")) for result in results] == [
        (200, "cancelled"), (409, None)]
