"""Brains whose files are damaged, or whose data directory is replaced."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_S, LocalCluster, run_fleetbrain, wait_until

TASKS_PATH = "/v1/sites/north/tasks"


def submit_tasks(cluster: LocalCluster, prefix: str, task_count: int = 1) -> None:
    tasks = [{"id": f"{prefix}-{index}", "payload": os.urandom(500).hex()}
             for index in range(task_count)]
    wait_until(lambda: cluster.send_request("POST", TASKS_PATH, {"tasks": tasks}).status
               in range(200, 300))


def assert_tasks_exist(cluster: LocalCluster) -> None:
    for task_id in ("table-0", "log-0"):
        assert cluster.run_json_command("task", "show", "north", task_id)["state"] == "queued"


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture
def stopped_brain(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """A sole replica with tasks in a table file, and one in its write-ahead log."""
    cluster = create_cluster(brain_count=1)
    cluster.bootstrap_brains()
    for prefix, task_count in (("table", 100), ("log", 1)):
        cluster.start_brains()
        submit_tasks(cluster, prefix, task_count)
        cluster.stop_brains()
    return cluster


def test_brain_exits_and_changes_nothing_if_its_data_directory_is_replaced(
        stopped_brain: LocalCluster) -> None:
    cluster = stopped_brain
    data_directory = cluster.get_data_directory(0)
    expected_files = read_files(data_directory)
    volume_directory = data_directory.rename(cluster.directory / "volume")
    empty_directory = cluster.directory / "empty"
    empty_directory.mkdir()
    data_directory.symlink_to(empty_directory)
    cluster.start_brain(0)
    (cluster.directory / "link").symlink_to(volume_directory)
    (cluster.directory / "link").replace(data_directory)

    assert cluster.processes[0].wait(TIMEOUT_S) == 1
    del cluster.processes[0]
    assert f"{data_directory} is no longer the directory" in cluster.get_log_path(0).read_text()
    assert read_files(volume_directory) == expected_files
    cluster.start_brains()
    assert_tasks_exist(cluster)


@pytest.mark.parametrize("pattern, expected_error", [
    ("MANIFEST-*", "the manifest ends at write"),
    ("CURRENT", "CURRENT is missing"),
    ("*.log", "(the newest *.log file) is missing"),
])
def test_damaged_store_is_kept_unchanged_and_refused_until_it_is_repaired(
        stopped_brain: LocalCluster, pattern: str, expected_error: str) -> None:
    cluster = stopped_brain
    data_directory = cluster.get_data_directory(0)
    path = max(data_directory.glob(f"site-0/{pattern}"))
    content = path.read_bytes()
    path.unlink()
    if pattern == "MANIFEST-*":
        path.write_bytes(content[:-32])
    expected_files = read_files(path.parent)
    quarantine_directory = data_directory / "site-0.quarantined-1"
    cluster.start_brain(0)
    cluster.stop_brains()

    command = ("ledger", "reinstate", "north", 1, "--id", 0, "--data-directory", data_directory)
    error = cluster.run_command(*command, expected_status=1).stderr
    assert expected_error in error and str(quarantine_directory) in error
    assert read_files(quarantine_directory) == expected_files
    (quarantine_directory / path.name).write_bytes(content)
    cluster.run_command(*command)
    cluster.start_brains()
    assert_tasks_exist(cluster)


def test_empty_log_file_accepts_the_loss_of_a_deleted_log(stopped_brain: LocalCluster) -> None:
    cluster = stopped_brain
    data_directory = cluster.get_data_directory(0)
    max(data_directory.glob("site-0/*.log")).unlink()
    cluster.start_brain(0)
    cluster.stop_brains()
    (data_directory / "site-0.quarantined-1/999999999.log").touch()
    cluster.run_command("ledger", "reinstate", "north", 1, "--id", 0,
                        "--data-directory", data_directory)
    cluster.start_brains()
    assert cluster.run_json_command("task", "show", "north", "table-0")["state"] == "queued"
    assert cluster.send_request("GET", "/v1/sites/north/status").parse_json()["hold"] is not None


def test_restore_refuses_what_verify_rejects(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    directory = cluster.get_data_directory(0)
    path = Path(__file__).parent / "fixtures/missing_tasks.backup"
    restore = ("ledger", "restore", "north", path, "--id", 0, "--data-directory", directory)
    assert "has lost records" in cluster.run_command(*restore, expected_status=1).stderr
    assert not (directory / "site-0").exists()
    cluster.run_command(*restore, "--accept-data-loss")
    cluster.start_brains()
    assert cluster.run_json_command("task", "list", "north")


def test_backup_verify_reports_missing_tasks() -> None:
    """Release 0.3.0 made the backup from a replica that had opened a truncated manifest."""
    path = Path(__file__).parent / "fixtures/missing_tasks.backup"
    error = run_fleetbrain("ledger", "backup", "verify", path, expected_status=1).stderr
    assert "but has submitted_count=20" in error
