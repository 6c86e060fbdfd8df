"""Restores, forced recoveries and lost members must leave one ledger, with the right data."""

import re
import shutil
import signal
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest

from local_cluster import LocalCluster, run_fleetbrain, wait_until
from record_files import list_records, remove_records
from test_ledger_operations import (
    LEDGER, TASKS, get_hold, get_status, read_task_states, restore_backup)

FORCE_RECOVERY = ("ledger", "force-recover", "north", "--accept-data-loss")


def submit_tasks(cluster: LocalCluster, prefix: str, task_count: int) -> dict[str, str]:
    """Returns the expected state of each new task."""
    tasks = [{"id": f"{prefix}-{index}"} for index in range(task_count)]
    wait_until(lambda: cluster.send_request("POST", TASKS, {"tasks": tasks}).status == 200)
    return {task["id"]: "queued" for task in tasks}


def restore_brains(cluster: LocalCluster, path: Path, brain_ids: Iterable[int]) -> None:
    for brain_id in brain_ids:
        if brain_id in cluster.processes:
            cluster.stop_brain(brain_id)
        shutil.rmtree(cluster.get_data_directory(brain_id))
        restore_backup(cluster, path, brain_id)
    cluster.start_brains()


def get_site_generation(cluster: LocalCluster) -> int:
    return int(wait_until(lambda: cluster.send_request("GET", "/v1/sites/north/status")
                          .parse_json().get("generation")))


def get_quarantined_stores(cluster: LocalCluster) -> list[list[int]]:
    return [replica["quarantined_stores"] for replica in get_status(cluster)["replicas"]]


def count_data_records(cluster: LocalCluster, pattern: str) -> list[int]:
    return [len(list_records(cluster.get_data_directory(brain_id), pattern))
            for brain_id in range(cluster.brain_count)]


@pytest.fixture(name="backup_path")
def create_backup(cluster: LocalCluster, tmp_path: Path) -> Path:
    submit_tasks(cluster, "old", 2)
    cluster.run_command("ledger", "backup", "north", tmp_path / "north.backup")
    return tmp_path / "north.backup"


def test_verify_accepts_only_a_complete_backup(cluster: LocalCluster, backup_path: Path) -> None:
    cluster.stop_brains()
    verify = ("ledger", "backup", "verify", backup_path)
    summary = cluster.run_json_command(*verify)
    assert (summary["site"], summary["tasks"], summary["picks"]) == ("north", 2, 0)
    content = backup_path.read_bytes()
    for bad_content, expected_text in [(content[:-1], "truncated"), (b"", "not a fleetbrain"),
                                       (content[:-40] + b"?" * 40, "damaged"),
                                       (content + content, "after its last frame")]:
        backup_path.write_bytes(bad_content)
        assert expected_text in cluster.run_command(*verify, expected_status=1).stderr


def test_restore_on_one_replica_loses_nothing(cluster: LocalCluster, backup_path: Path) -> None:
    expected_states = read_task_states(cluster) | submit_tasks(cluster, "new", 100)
    restore_brains(cluster, backup_path, [1])
    assert get_status(cluster)["generation"] == 0
    assert get_quarantined_stores(cluster) == [[], [1], []]
    assert read_task_states(cluster) == expected_states


def test_each_restore_of_one_backup_has_a_higher_generation(cluster: LocalCluster,
                                                            backup_path: Path) -> None:
    restore_brains(cluster, backup_path, range(3))
    first_generation = get_status(cluster)["generation"]
    restore_brains(cluster, backup_path, range(3))
    assert get_status(cluster)["generation"] > first_generation > 0
    response = cluster.send_request("GET", f"/v1/sites/north/picks?after={first_generation}-3")
    assert response.status == 400
    assert f"generation {first_generation}" in response.parse_json()["detail"]


def test_second_forced_history_is_quarantined_and_can_be_reinstated(cluster: LocalCluster) -> None:
    generations, states = [], []
    for brain_id in (0, 1):
        cluster.stop_brains()
        cluster.start_brain(brain_id)
        generations.append(cluster.run_json_command(*FORCE_RECOVERY)["generation"])
        cluster.run_command("ledger", "resume", "north")
        states.append(submit_tasks(cluster, f"brain-{brain_id}", 3))
    assert generations[0] < generations[1]
    cluster.start_brain(0)
    directory = cluster.get_data_directory(0)
    wait_until(lambda: "ledger choose" in str(get_status(cluster)["replicas"][0]["detail"]))
    assert [(replica["generation"], replica["quarantined_stores"])
            for replica in get_status(cluster)["replicas"][:2]] == [(generations[0], []),
                                                                    (generations[1], [])]
    choose = ("ledger", "choose", "north")
    assert "no reachable replica" in cluster.run_command(*choose, 7, expected_status=1).stderr
    cluster.run_command(*choose, generations[1])
    wait_until(lambda: get_quarantined_stores(cluster)[0])
    assert get_hold(cluster) is None
    assert get_status(cluster)["leader"] == 1
    assert read_task_states(cluster) == states[1]

    reinstate = ("ledger", "reinstate", "north", "--id", 0, "--data-directory", directory)
    assert "another process" in cluster.run_command(*reinstate, 1, expected_status=1).stderr
    cluster.stop_brains()
    assert "stores are [1]" in cluster.run_command(*reinstate, 7, expected_status=1).stderr
    cluster.run_command(*reinstate, 1)
    cluster.start_brain(0)
    assert read_task_states(cluster) == states[0]
    assert get_quarantined_stores(cluster)[0] == [2]
    assert get_hold(cluster)
    assert get_site_generation(cluster) > generations[1]


def test_one_reinstated_store_holds_the_site_under_any_leader(cluster: LocalCluster) -> None:
    for brain_id in range(3):
        cluster.stop_brains()
        directory = cluster.get_data_directory(brain_id)
        (directory / "site-0").rename(directory / "site-0.quarantined-1")
        cluster.run_command("ledger", "reinstate", "north", 1, "--id", brain_id,
                            "--data-directory", directory)
        cluster.start_brains()
        assert get_hold(cluster)
        cluster.run_command("ledger", "resume", "north")
    cluster.stop_brains()
    cluster.start_brains()
    assert get_hold(cluster) is None


def test_generation_exceeds_one_that_a_fast_clock_chose(cluster: LocalCluster,
                                                        backup_path: Path) -> None:
    fast_generation = int(time.time()) + 86400
    cluster.stop_brains()
    for brain_id in range(3):
        shutil.rmtree(cluster.get_data_directory(brain_id))
        restore_backup(cluster, backup_path, brain_id, "--generation", fast_generation)
    cluster.start_brains()
    assert get_site_generation(cluster) == fast_generation
    wait_until(lambda: list_records(cluster.directory / "secrets", "*.generation"))
    cluster.run_command("ledger", "backup", "north", cluster.directory / "fast.backup")
    cluster.restore_site(backup_path)
    assert get_site_generation(cluster) > fast_generation
    term_generations = set()
    for _ in range(2):
        cluster.restore_site(cluster.directory / "fast.backup")
        get_site_generation(cluster)
        term_generations.add(get_status(cluster)["generation"])
    assert len(term_generations) == 2


@pytest.mark.parametrize("writer", ["brain", "command"])
def test_resume_needs_the_name_of_a_robot_enrolled_after_the_backup(
        create_cluster: Callable[..., LocalCluster], tmp_path: Path, writer: str) -> None:
    cluster = create_cluster()
    cluster.edit_config("# max_permit_duration_s = 60", "max_permit_duration_s = 5")
    cluster.bootstrap_brains()
    cluster.start_brains()
    submit_tasks(cluster, "task", 1)
    cluster.run_command("ledger", "backup", "north", tmp_path / "backup")
    shutil.copytree(cluster.directory / "secrets", tmp_path / "operator/secrets")
    options = ("--config", shutil.copy(cluster.config_path, tmp_path / "operator"))
    run_fleetbrain(*options, "robot", "enroll", "north", "5-6", "--output-directory", tmp_path)
    wait_until(lambda: count_data_records(cluster, "*.robot") == [2, 2, 2])
    cluster.stop_brains()
    remove_records((tmp_path / "operator" if writer == "brain" else cluster.directory) / "secrets",
                   "*.robot")
    restore_brains(cluster, tmp_path / "backup", range(3))
    resume = (*options, "ledger", "resume", "north")
    result = run_fleetbrain(*resume, expected_status=1)
    assert "again: 5-6" in result.stderr
    assert re.findall(r"(\d+) +no_report", result.stdout) == ["5", "6"]
    assert "until `ledger resume`; 2 robots" in cluster.run_command("status").stdout
    assert "again: 6 " in run_fleetbrain(*resume, "--accept-unreported", 5,
                                         expected_status=1).stderr
    run_fleetbrain(*resume, "--accept-unreported", "1,5-6")
    assert get_hold(cluster) is None


@pytest.mark.parametrize("replica_count, restarted_ids", [(5, [0, 1, 2, 3]), (3, [0])])
def test_declaring_a_member_lost_keeps_tasks_queued(
        create_cluster: Callable[..., LocalCluster], replica_count: int,
        restarted_ids: list[int]) -> None:
    cluster = create_cluster(brain_count=replica_count, replica_count=replica_count)
    cluster.bootstrap_brains()
    cluster.start_brains()
    expected_states = submit_tasks(cluster, "task", 500)
    lost_id = replica_count - 1
    declare_lost = ("ledger", "declare-lost", "north", "--disks-not-rolled-back")
    for brain_id in [lost_id, *restarted_ids]:
        cluster.stop_brain(brain_id)
    for brain_id in restarted_ids[1:]:
        cluster.start_brain(brain_id)
    assert "brain 0 does not run" in cluster.run_command(*declare_lost, lost_id,
                                                         expected_status=1).stderr
    if replica_count == 3:
        assert "only 1 of 3" in cluster.run_command(*declare_lost, "0,2", expected_status=1).stderr
    cluster.start_brain(0)
    for arguments, expected_text in [((*declare_lost[:-1], lost_id), declare_lost[-1]),
                                     ((*declare_lost, f"1,{lost_id}"), "brain 1 is not lost")]:
        assert expected_text in cluster.run_command(*arguments, expected_status=1).stderr
    assert get_status(cluster)["leader"] is None
    for _ in range(2):
        status = cluster.run_json_command(*declare_lost, lost_id)
        assert (status["generation"], status["members"]) == (0, list(range(lost_id)))
    cluster.stop_brains()
    for brain_id in range(lost_id):
        cluster.start_brain(brain_id)
    assert read_task_states(cluster) == expected_states


@pytest.mark.parametrize("writer", ["brain", "command"])
def test_revocation_outlives_a_restore(cluster: LocalCluster, backup_path: Path, tmp_path: Path,
                                       writer: str) -> None:
    robots_path = "/v1/sites/north/robots"
    records = Path("secrets/revoked_keys")
    if writer == "brain":
        for action in ("5/disable", "6/disable", "6/enroll"):
            assert cluster.send_request("POST", f"{robots_path}/{action}").status == 200
    else:
        operator_directory = tmp_path / "operator"
        shutil.copytree(cluster.directory / "secrets", operator_directory / "secrets")
        config_path = shutil.copy(cluster.config_path, operator_directory)
        for arguments in (("disable", "north", 5), ("disable", "north", 6),
                          ("enroll", "north", 6, "--output-directory", tmp_path)):
            run_fleetbrain("--config", config_path, "robot", *arguments)
        # Matches .disabled and .enrolled. The .minimum records appear at other times.
        wait_until(lambda: count_data_records(cluster, "*-key-*led") == [3, 3, 3])
        cluster.stop_brains()
        shutil.rmtree(cluster.directory / records)
        shutil.copytree(operator_directory / records, cluster.directory / records)
    restore_brains(cluster, backup_path, range(3))
    robots = [cluster.run_json_command("robot", "show", "north", robot_id) for robot_id in (5, 6)]
    assert [(robot["key_generation"], robot["mode"] == "disabled")
            for robot in robots] == [(1, True), (1, False)]


@pytest.mark.parametrize("evidence, expected_text", [
    ("replicas", "configured replicas [3, 4]"), ("secrets", "this brain has recorded"),
    ("data_directory", "this brain has recorded"), ("none", '"role":"leader"')])
def test_replaced_members_on_old_disks_leave_one_ledger(
        create_cluster: Callable[..., LocalCluster], tmp_path: Path, evidence: str,
        expected_text: str) -> None:
    cluster = create_cluster(brain_count=5)
    cluster.config_path.write_text(
        re.sub(r"(?m)^replicas = .*", "replicas = [0, 1, 2]", cluster.config_path.read_text()))
    cluster.bootstrap_brains()
    cluster.start_brains()
    cluster.stop_brains()
    old_data = shutil.copytree(cluster.directory / "data", tmp_path / "old_data")
    cluster.start_brains()
    cluster.run_command("ledger", "set-members", "north", "2,3,4")
    expected_states = submit_tasks(cluster, "new", 37)
    if evidence == "replicas":
        cluster.edit_config("replicas = [0, 1, 2]", "replicas = [2, 3, 4]")
    for brain_id in (3, 4):
        cluster.processes[brain_id].send_signal(signal.SIGSTOP)
    for brain_id in range(3):
        cluster.stop_brain(brain_id)
        old_path = "site-0" if evidence == "data_directory" else ""
        shutil.rmtree(cluster.get_data_directory(brain_id) / old_path)
        shutil.copytree(old_data / str(brain_id) / old_path,
                        cluster.get_data_directory(brain_id) / old_path)
    if evidence != "secrets":
        remove_records(cluster.directory / "secrets", "*-membership-*")
    for brain_id in range(3):
        cluster.start_brain(brain_id)
    wait_until(lambda: expected_text in cluster.send_request("GET", LEDGER).text)
    for brain_id in (3, 4):
        cluster.processes[brain_id].send_signal(signal.SIGCONT)
    wait_until(lambda: len(list(cluster.directory.glob("data/*/*.quarantined-1"))) == 3)
    wait_until(lambda: get_status(cluster)["leader"] in (2, 3, 4))
    assert read_task_states(cluster) == expected_states
