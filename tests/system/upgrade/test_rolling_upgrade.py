"""Upgrades a working cluster of the last release, one brain at a time: scripts/test_upgrade.sh."""

import http.client
import itertools
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest

from local_cluster import (
    BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster, run_fleetbrain, wait_until)
from releases import PREVIOUS_RELEASE, SDK_RELEASES, Release, run_arm

SITE = "/v1/sites/north"
ROBOT_IDS = {0, 1, 2}
SUBMIT_INTERVAL_S = 0.01


@contextmanager
def run_arms(cluster: LocalCluster, releases: list[Release],
             sdk_directory: Path | None = None) -> Iterator[None]:
    """Runs robot N with the program of releases[N], and by default with its SDK."""
    with ExitStack() as stack:
        for robot_id, release in enumerate(releases):
            stack.enter_context(
                run_arm(cluster, robot_id, release, sdk_directory or release.directory))
        yield


@contextmanager
def submit_continuously(cluster: LocalCluster) -> Iterator[list[str]]:
    """Submits through each brain in turn. Yields the growing list of the confirmed task ids."""
    confirmed_ids: list[str] = []
    stop_event = threading.Event()

    def submit_tasks() -> None:
        for index in itertools.count():
            task = {"id": f"order-{index}", "payload": {"index": index}}
            with suppress(OSError, http.client.HTTPException):
                response = cluster.send_request("POST", f"{SITE}/tasks", task,
                                                brain_id=index % cluster.brain_count)
                assert response.status in (200, 201, 503), response.text
                if response.status != 503:
                    confirmed_ids.append(f"order-{index}")
            if stop_event.wait(SUBMIT_INTERVAL_S):
                return

    with ThreadPoolExecutor() as executor:
        submitter = executor.submit(submit_tasks)
        try:
            yield confirmed_ids
        finally:
            stop_event.set()
        submitter.result()


def read_picks(cluster: LocalCluster, brain_id: int) -> list[dict[str, Any]]:
    """Returns the feed, with the fields that the release has."""
    page = wait_until(lambda: (response := cluster.send_request(
        "GET", f"{SITE}/picks?limit=1000", brain_id=brain_id)).status == 200 and
        response.parse_json())
    return [{key: pick[key] for key in ("cursor", "task_id", "robot", "attempt", "saved_at")}
            for pick in page["picks"]]


def wait_for_every_arm_to_pick(cluster: LocalCluster, brain_id: int) -> None:
    pick_count = len(read_picks(cluster, brain_id))
    wait_until(lambda: ROBOT_IDS == {pick["robot"]
                                     for pick in read_picks(cluster, brain_id)[pick_count:]})


def restart_brain(cluster: LocalCluster, brain_id: int, binary_directory: Path) -> None:
    cluster.run_command("brain", "check-restart", brain_id)
    assert cluster.stop_brain(brain_id, signal.SIGTERM) == 0
    cluster.binary_directory = binary_directory
    cluster.start_brain(brain_id)
    cluster.binary_directory = BINARY_DIRECTORY


def change_build(cluster: LocalCluster, brain_id: int, binary_directory: Path) -> None:
    """Follows docs/operations/upgrades.md, and checks that the arms work and every brain has the
    feed."""
    earlier_picks = read_picks(cluster, brain_id)
    restart_brain(cluster, brain_id, binary_directory)
    cluster.wait_until_ready()
    wait_for_every_arm_to_pick(cluster, brain_id)
    for reader_id in range(cluster.brain_count):
        assert read_picks(cluster, reader_id)[:len(earlier_picks)] == earlier_picks


def get_replica_values(cluster: LocalCluster, key: str) -> list[Any]:
    return [replica[key]
            for replica in cluster.run_json_command("ledger", "status", "north")["replicas"]]


def restore_with_release(cluster: LocalCluster, release: Release, member_id: int,
                         expected_status: int) -> None:
    """Restores the backups of both CLIs with `release`, and with this build."""
    for index, directory in enumerate([release.binary_directory, BINARY_DIRECTORY]):
        path = cluster.directory / f"backup-{expected_status}-{index}"
        command = ("--config", cluster.config_path, "ledger")
        run_fleetbrain(*command, "backup", "north", path, binary_directory=directory)
        restore = (*command, "restore", "north", path, "--id", member_id, "--data-directory")
        run_fleetbrain(*restore, f"{path}-released", expected_status=expected_status,
                       binary_directory=release.binary_directory)
        run_fleetbrain(*restore, f"{path}-current")


def upgrade_members(cluster: LocalCluster, release: Release, member_ids: list[int]) -> None:
    """Before the last member is upgraded, rolls the first one back and forward again."""
    first_id, second_id, last_id = member_ids
    change_build(cluster, first_id, BINARY_DIRECTORY)
    version = run_fleetbrain("--version").stdout.split()[-1]
    assert [brain["id"] for brain in cluster.run_json_command("brain", "list")
            if brain["version"] == version] == [first_id]
    change_build(cluster, second_id, BINARY_DIRECTORY)
    change_build(cluster, last_id, release.binary_directory)  # Makes an upgraded brain the leader.
    change_build(cluster, first_id, release.binary_directory)
    change_build(cluster, first_id, BINARY_DIRECTORY)
    assert cluster.send_request("GET", f"{SITE}/ledger", brain_id=first_id).parse_json()[
        "replicas"][0]["ledger_version"] == release.ledger_version
    restore_with_release(cluster, release, first_id, expected_status=0)
    change_build(cluster, last_id, BINARY_DIRECTORY)
    wait_until(lambda: all(
        replica["ledger_version"] == replica["max_ledger_version"]
        not in (None, release.ledger_version)
        for replica in cluster.send_request("GET", f"{SITE}/ledger", brain_id=first_id)
        .parse_json()["replicas"]))


def check_release_cannot_be_a_member(cluster: LocalCluster, release: Release, member_id: int,
                                     other_id: int) -> None:
    refusal = cluster.run_command("ledger", "replace", "north", member_id, other_id,
                                  expected_status=1)
    assert f"brain {other_id} supports up to {release.ledger_version}" in refusal.stderr
    restore_with_release(cluster, release, member_id, expected_status=1)
    restart_brain(cluster, member_id, release.binary_directory)
    wait_until(lambda: "stopped" in get_replica_values(cluster, "role") and
               "_version=" in str(get_replica_values(cluster, "detail")))
    wait_for_every_arm_to_pick(cluster, member_id)
    change_build(cluster, member_id, BINARY_DIRECTORY)


def finish_open_tasks(cluster: LocalCluster) -> None:
    def cancel_queued_tasks() -> bool:
        for task in cluster.send_request(
                "GET", f"{SITE}/tasks?state=queued&limit=1000").parse_json()["tasks"]:
            cluster.send_request("POST", f"{SITE}/tasks/{task['id']}/cancel")
        counts = cluster.send_request("GET", f"{SITE}/status").parse_json()["tasks"]
        return bool(counts["queued"] + counts["assigned"] + counts["started"] == 0)

    wait_until(cancel_queued_tasks)


def check_traces(cluster: LocalCluster, picks: list[dict[str, Any]]) -> None:
    """Only the picks "last-N" have run on the current SDK."""
    for pick in picks:
        attempt = cluster.send_request(
            "GET", f"{SITE}/tasks/{pick['task_id']}/trace").parse_json()["attempts"][-1]
        assert (attempt["robot"], attempt["outcome"]) == (pick["robot"], "picked")
        if pick["task_id"].startswith("last-"):
            assert attempt["timings"]["chunks"] > 0 and attempt["owners"]
        else:
            assert attempt["timings"] is None and attempt["steps"] is None


@pytest.mark.parametrize("sdk_release", SDK_RELEASES)
def test_rolling_upgrade_under_load(create_cluster: Callable[..., LocalCluster],
                                    sdk_release: Release) -> None:
    release = PREVIOUS_RELEASE
    cluster = create_cluster(brain_count=5, binary_directory=release.binary_directory)
    cluster.bootstrap_brains()
    cluster.start_brains()
    cluster.run_command("robot", "enroll", "north", f"0-{max(ROBOT_IDS)}",
                        "--output-directory", cluster.directory)
    member_ids = get_replica_values(cluster, "brain")
    other_ids = sorted(set(range(cluster.brain_count)) - set(member_ids))
    arm_releases = [sdk_release, sdk_release, release]
    with run_arms(cluster, arm_releases), ExitStack() as submission:
        confirmed_ids = submission.enter_context(submit_continuously(cluster))
        wait_for_every_arm_to_pick(cluster, 0)
        cluster.binary_directory = BINARY_DIRECTORY
        upgrade_members(cluster, release, member_ids)
        check_release_cannot_be_a_member(cluster, release, member_ids[0], other_ids[0])
        for brain_id in other_ids:
            change_build(cluster, brain_id, BINARY_DIRECTORY)
        cluster.run_command("config", "reload")
        submission.close()
        finish_open_tasks(cluster)
    # The releases' own programs, on the current SDK.
    with run_arms(cluster, arm_releases, SOURCE_DIRECTORY):
        for robot_id in ROBOT_IDS:
            cluster.send_request("POST", f"{SITE}/tasks",
                                 {"id": f"last-{robot_id}", "robot": robot_id})
        wait_for_every_arm_to_pick(cluster, 0)

    check_traces(cluster, read_picks(cluster, 0))
    picked_ids = [pick["task_id"] for pick in read_picks(cluster, 0)]
    tasks = {task["id"]: task for task in
             cluster.run_json_command("task", "list", "north", "--limit", 1_000_000)}
    assert len(picked_ids) == len(set(picked_ids))
    assert {tasks[task_id]["state"] for task_id in picked_ids} == {"picked"}
    assert confirmed_ids == [f"order-{tasks[task_id]['payload']['index']}"
                             for task_id in confirmed_ids]
    assert cluster.send_request("GET", f"{SITE}/status").parse_json()["alarms"] == 0
    print(f"confirmed_task_count={len(confirmed_ids)} pick_count={len(picked_ids)}")
