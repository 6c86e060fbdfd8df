"""Disk faults, membership changes, backups and forced recovery, while clients submit tasks."""

import http.client
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from local_cluster import LocalCluster, wait_until

CreateCluster = Callable[..., LocalCluster]
TASKS = "/v1/sites/north/tasks"
LEDGER = "/v1/sites/north/ledger"


class TaskWriters:
    """Clients that submit new tasks to random brains, and record the acknowledged ids."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.saved_ids: list[str] = []
        self.stop_event = threading.Event()

    def submit_tasks(self, prefix: str) -> None:
        number = 0
        while not self.stop_event.wait(0.005):
            number += 1
            ids = [f"{prefix}-{number}-{index}" for index in range(5)]
            try:
                response = self.cluster.send_request(
                    "POST", TASKS, {"tasks": [{"id": task_id} for task_id in ids]},
                    brain_id=random.randrange(self.cluster.brain_count))
            except (OSError, http.client.HTTPException):
                continue
            if response.status == 200:
                self.saved_ids += ids

    def wait_for_progress(self) -> None:
        expected_count = len(self.saved_ids) + 200
        wait_until(lambda: len(self.saved_ids) >= expected_count)


def get_hold(cluster: LocalCluster) -> Any:
    def read_status() -> Any:
        response = cluster.send_request("GET", "/v1/sites/north/status")
        return response.status == 200 and response.parse_json()

    return wait_until(read_status)["hold"]


def read_task_states(cluster: LocalCluster) -> dict[str, str]:
    tasks = cluster.run_json_command("task", "list", "north", "--limit", 1_000_000)
    return {task["id"]: task["state"] for task in tasks}


@contextmanager
def run_writers(cluster: LocalCluster) -> Iterator[TaskWriters]:
    """Afterwards, asserts that writes continue and that no acknowledged task is missing."""
    writers = TaskWriters(cluster)
    threads = [threading.Thread(target=writers.submit_tasks, args=(f"w{index}",))
               for index in range(4)]
    for thread in threads:
        thread.start()
    try:
        writers.wait_for_progress()
        yield writers
        writers.wait_for_progress()
    finally:
        writers.stop_event.set()
        for thread in threads:
            thread.join()
    assert not set(writers.saved_ids) - set(read_task_states(cluster))


def get_status(cluster: LocalCluster) -> Any:
    return cluster.run_json_command("ledger", "status", "north")


def overwrite_files(directory: Path, pattern: str) -> None:
    paths = list(directory.glob(pattern))
    assert paths
    for path in paths:
        path.write_bytes(random.randbytes(path.stat().st_size))


@pytest.mark.parametrize("fault", ["old", "empty", "*.sst", "MANIFEST-*", "*.log"])
def test_leader_returns_with_damaged_disk(cluster: LocalCluster, tmp_path: Path,
                                          fault: str) -> None:
    with run_writers(cluster) as writers:
        brain_id = cluster.find_leader()
        directory = cluster.get_data_directory(brain_id)
        cluster.stop_brain(brain_id)
        shutil.copytree(directory, tmp_path / "old")
        cluster.start_brains()
        writers.wait_for_progress()
        cluster.stop_brain(brain_id)
        if fault in ("old", "empty"):
            shutil.rmtree(directory)
        else:
            overwrite_files(directory, "site-*/" + fault)
        if fault == "old":
            shutil.copytree(tmp_path / "old", directory)
        cluster.start_brains()
        assert bool(list(directory.glob("*.quarantined-1"))) == (fault in ("*.sst", "MANIFEST-*"))
        # The repaired replica ends as the only member, so the final read shows its state.
        cluster.run_command("ledger", "set-members", "north", brain_id,
                            "--accept-no-fault-tolerance")


def test_set_members_refuses_to_remove_all_fault_tolerance(cluster: LocalCluster) -> None:
    for member_ids in ("2", "1,2"):
        result = cluster.run_command("ledger", "set-members", "north", member_ids,
                                     expected_status=1)
        assert "--accept-no-fault-tolerance" in result.stderr
    assert cluster.send_request("POST", f"{LEDGER}/members", {"members": [2]}).status == 409
    assert get_status(cluster)["target_members"] == [0, 1, 2]


def test_set_members_refuses_to_remove_a_running_member_of_two(cluster: LocalCluster) -> None:
    cluster.stop_brain(2)
    result = cluster.run_command("ledger", "set-members", "north", "0,2", expected_status=1)
    assert "--accept-no-fault-tolerance" in result.stderr
    assert get_status(cluster)["target_members"] == [0, 1, 2]
    cluster.run_command("ledger", "set-members", "north", "0,1")


def test_all_brains_restart_at_once(cluster: LocalCluster) -> None:
    with run_writers(cluster):
        cluster.stop_brains()
        cluster.start_brains()


def test_replace_lost_replica(create_cluster: CreateCluster) -> None:
    cluster = create_cluster(brain_count=4)
    cluster.bootstrap_brains()
    cluster.start_brains()
    [new_id] = set(range(4)) - set(get_status(cluster)["members"])
    with run_writers(cluster):
        old_id = cluster.find_leader()
        cluster.stop_brain(old_id)
        for _ in range(2):
            status = cluster.run_json_command("ledger", "replace", "north", old_id, new_id)
            assert status["members"] == sorted(set(range(4)) - {old_id})
        # The quorum now needs the new replica.
        cluster.stop_brain(min(set(status["members"]) - {new_id}))


def test_online_bootstrap_happens_once(create_cluster: CreateCluster) -> None:
    cluster = create_cluster()
    cluster.start_brain(0)
    cluster.start_brain(1)
    result = cluster.run_command("ledger", "bootstrap", "north", "--timeout", 1.5,
                                 expected_status=1)
    assert "needs every replica" in result.stderr
    cluster.start_brain(2)
    assert cluster.run_json_command("ledger", "bootstrap", "north")["leader"] is not None
    result = cluster.run_command("ledger", "bootstrap", "north", expected_status=1)
    assert "already exists" in result.stderr


def test_add_site_while_another_works(cluster: LocalCluster) -> None:
    with run_writers(cluster):
        cluster.run_command("site", "add", "south")
        cluster.run_command("config", "reload")
        cluster.run_command("ledger", "bootstrap", "south")
        assert cluster.send_request("POST", "/v1/sites/south/tasks", {"id": "t"}).status == 201


def test_force_recovery_after_loss_of_quorum(cluster: LocalCluster) -> None:
    force_recovery = ("ledger", "force-recover", "north", "--accept-data-loss")
    assert "has a leader" in cluster.run_command(*force_recovery, expected_status=1).stderr
    with run_writers(cluster) as writers:
        survivor_id = cluster.find_leader()
        for brain_id in set(range(3)) - {survivor_id}:
            cluster.stop_brain(brain_id)
        open_id = writers.saved_ids[0]
        wait_until(lambda: get_status(cluster)["leader"] is None)
        assert "loses every task" in cluster.run_command(*force_recovery[:-1],
                                                         expected_status=1).stderr
        start_time = time.time()
        status = cluster.run_json_command(*force_recovery)
        assert start_time < status["generation"] <= time.time()
        assert status["members"] == [survivor_id]
        [leader] = (replica for replica in status["replicas"] if replica["role"] == "leader")
        assert leader["generation"] == status["generation"]
        assert 0 < leader["term"] < 2**28
        for brain_id in set(range(3)) - {survivor_id}:
            cluster.start_brain(brain_id)
        cluster.run_command("ledger", "set-members", "north", "0,1,2")
        cluster.wait_until_ready()
        cluster.stop_brain(survivor_id)
    assert read_task_states(cluster)[open_id] == "queued"
    assert get_hold(cluster)


def restore_backup(cluster: LocalCluster, path: Path, brain_id: int, *options: object,
                   expected_status: int = 0) -> str:
    return cluster.run_command("ledger", "restore", "north", path, "--id", brain_id,
                               "--data-directory", cluster.get_data_directory(brain_id), *options,
                               expected_status=expected_status).stderr


def test_online_backup_restores_to_new_cluster(cluster: LocalCluster, create_cluster: CreateCluster,
                                               tmp_path: Path) -> None:
    path = tmp_path / "north.backup"
    large_tasks = [{"id": f"large-{index}", "payload": "x" * 1000} for index in range(900)]
    assert cluster.send_request("POST", TASKS, {"tasks": large_tasks}).status == 200
    with run_writers(cluster) as writers:
        expected_ids = set(writers.saved_ids) | {task["id"] for task in large_tasks}
        cluster.run_command("ledger", "backup", "north", path)
    assert "never overwrites" in cluster.run_command("ledger", "backup", "north", path,
                                                     expected_status=1).stderr
    cluster.stop_brains()

    restored = create_cluster()
    content = path.read_bytes()
    for bad_content, expected_text in [(content[:-1], "truncated"), (b"{}", "not a fleetbrain"),
                                       (content[:-99] + b"?" * 99, "damaged")]:
        (tmp_path / "bad").write_bytes(bad_content)
        assert expected_text in restore_backup(restored, tmp_path / "bad", 0, expected_status=1)
    assert "got 4294967295" in restore_backup(restored, path, 0, "--generation", 2**32 - 1,
                                              expected_status=1)
    start_time = time.time()
    for brain_id in range(3):
        restore_backup(restored, path, brain_id)
    assert "already holds" in restore_backup(restored, path, 0, expected_status=1)
    restored.start_brains()
    states = read_task_states(restored)
    assert expected_ids <= set(states)
    assert set(states.values()) == {"queued"}
    assert get_hold(restored)
    assert start_time < get_status(restored)["generation"] <= time.time()


@pytest.mark.parametrize("operation, body, expected_text", [
    ("members", {"members": []}, "members must be an array"),
    ("members", {"members": [0, 0]}, "distinct configured brains, got 0"),
    ("members", {"members": [0, 9]}, "distinct configured brains, got 9"),
    ("members", {"members": ["0"]}, "members must be"),
    ("members", {"members": [0], "accept_no_fault_tolerance": 1}, "must be true or false, got 1"),
    ("force-recover", {"generation": 0}, "accept_data_loss must be true"),
    ("resume", {}, "generation is missing"),
    ("resume", {"generation": 0, "accept_unreported": "all"}, "must be an array"),
    ("resume", {"generation": 0, "accept_unreported": [-1]}, "accept_unreported must be"),
])
def test_malformed_request_is_refused(create_cluster: CreateCluster, operation: str, body: Any,
                                      expected_text: str) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.start_brain(0)
    response = cluster.send_request("POST", f"{LEDGER}/{operation}", body)
    assert response.status == 400
    assert expected_text in response.parse_json()["detail"]
