"""Data directories and backups of every released format must stay readable.

Never edit a directory under fixtures/. For a new format, add one: test_data_format.py DIRECTORY
"""

import json
import os
import re
import shutil
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from fleet_run import FleetRun
from local_cluster import LocalCluster, wait_until

FIXTURE_DIRECTORIES = sorted((Path(__file__).parent / "fixtures").glob("format_*"))
SITE = "/v1/sites/north"
STORED_ROBOT_FIELDS = ("id", "boot_count", "owner", "key_generation", "failed_grasps")
GROUP_ID_PATTERN = r"(?m)^group_id = \S+"


def read_records(cluster: LocalCluster) -> dict[str, Any]:
    records = {name: cluster.send_request("GET", f"{SITE}/{name}?limit=1000").parse_json()[name]
               for name in ("tasks", "picks", "robots")}
    records["robots"] = [{key: robot[key] for key in STORED_ROBOT_FIELDS}
                         for robot in records["robots"]]
    return records


def restore_backup(cluster: LocalCluster, path: Path) -> None:
    cluster.run_command("ledger", "restore", "north", path, "--id", 0,
                        "--data-directory", cluster.get_data_directory(0))
    cluster.start_brains()


def create_fixture(cluster: LocalCluster, directory: Path) -> None:
    """The directory gets table files and a write-ahead log, as a killed brain leaves them."""
    cluster.bootstrap_brains()
    cluster.start_brains()
    cluster.run_command("ledger", "backup", "north", cluster.directory / "empty.backup")
    cluster.stop_brains()
    shutil.rmtree(cluster.get_data_directory(0))
    restore_backup(cluster, cluster.directory / "empty.backup")
    cluster.run_command("ledger", "resume", "north")
    with FleetRun(cluster, "north", robot_count=4, duration_s=120, tasks_per_robot_hour=1000,
                  failure_fraction=0.4):
        wait_until(lambda: len(read_records(cluster)["picks"]) >= 5 and
                   any(task["state"] == "started" for task in read_records(cluster)["tasks"]))
    wait_until(lambda: not any(task["state"] in ("assigned", "started")
                               for task in read_records(cluster)["tasks"]))
    cluster.stop_brains()
    cluster.start_brains()
    for task_id in ("pinned", "cancelled"):
        cluster.send_request("POST", f"{SITE}/tasks",
                             {"id": task_id, "robot": 9, "priority": 2, "payload": {"bin": 7}})
    cluster.run_command("task", "cancel", "north", "cancelled")
    cluster.run_command("robot", "disable", "north", 3)
    directory.mkdir(parents=True)
    cluster.run_command("ledger", "backup", "north", directory / "north.backup")
    group_line = re.findall(GROUP_ID_PATTERN, cluster.config_path.read_text())[0]
    (directory / "expected.json").write_text(
        json.dumps({"group_line": group_line, "records": read_records(cluster)}, indent=1) + "\n")
    cluster.stop_brains()
    shutil.copytree(cluster.get_data_directory(0), directory / "data",
                    ignore=shutil.ignore_patterns("LOG*", "LOCK", "OPTIONS-*"))
    for path in (directory / "data").rglob("*.log"):  # Keeps little of the preallocated space.
        content = path.read_bytes()
        path.write_bytes(content[:len(content.rstrip(b"\0")) + 1024])


def select_fields(records: list[Any], expected_records: list[Any]) -> list[Any]:
    """Drops the fields that later versions have added."""
    return [{key: record[key] for key in expected_records[0]} for record in records]


@pytest.mark.parametrize("directory", FIXTURE_DIRECTORIES, ids=os.path.basename)
def test_data_directory_opens(create_cluster: Callable[..., LocalCluster], directory: Path) -> None:
    expected = json.loads((directory / "expected.json").read_text())
    cluster = create_cluster(brain_count=1)
    cluster.config_path.write_text(
        re.sub(GROUP_ID_PATTERN, expected["group_line"], cluster.config_path.read_text()))
    shutil.copytree(directory / "data", cluster.get_data_directory(0))
    cluster.start_brains()
    for name, records in read_records(cluster).items():
        assert select_fields(records, expected["records"][name]) == expected["records"][name]
    picked_id = expected["records"]["picks"][0]["task_id"]
    assert cluster.send_request("POST", f"{SITE}/tasks",
                                {"id": picked_id, "priority": 7}).status == 409
    assert cluster.send_request("POST", f"{SITE}/tasks", {"id": "new"}).status == 201
    if directory.name == "format_1":  # Its arms count as real, so fleetsim refuses the site.
        return
    for task_id in ("pinned", "new"):
        cluster.run_command("task", "cancel", "north", task_id)
    with FleetRun(cluster, "north", robot_count=2, duration_s=120, tasks_per_robot_hour=1000):
        wait_until(lambda: len(read_records(cluster)["picks"]) > len(expected["records"]["picks"]))


@pytest.mark.parametrize("directory", FIXTURE_DIRECTORIES, ids=os.path.basename)
def test_backup_restores(create_cluster: Callable[..., LocalCluster], directory: Path) -> None:
    expected = json.loads((directory / "expected.json").read_text())["records"]
    cluster = create_cluster(brain_count=1)
    restore_backup(cluster, directory / "north.backup")
    records = read_records(cluster)
    assert select_fields(records["picks"], expected["picks"]) == expected["picks"]
    assert [task["id"] for task in records["tasks"]] == [task["id"] for task in expected["tasks"]]
    assert ([robot["key_generation"] for robot in records["robots"]] ==
            [robot.get("key_generation", 0) for robot in expected["robots"]])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as cluster_directory:
        create_fixture(LocalCluster(Path(cluster_directory), brain_count=1), Path(sys.argv[1]))
