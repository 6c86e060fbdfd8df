"""The life cycle of `fleetbrain brain`: start, reload, restart and graceful stop."""

import json
import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import (
    BINARY_DIRECTORY, LocalCluster, make_clock_environment, run_fleetbrain, wait_until)

TASKS = "/v1/sites/north/tasks"


def read_events(cluster: LocalCluster, brain_id: int) -> list[str]:
    lines = cluster.get_log_path(brain_id).read_text().splitlines()
    return [json.loads(line)["event"] for line in lines]


def test_init_bootstraps_a_local_cluster_and_never_overwrites(tmp_path: Path) -> None:
    run_fleetbrain("init", tmp_path, "--site", "north:80", "--site", "south")
    secret = (tmp_path / "secrets/cluster.key").read_text()
    config = ["--config", tmp_path / "fleetbrain.toml"]
    assert "Brains: 3. Sites: 2." in run_fleetbrain("config", "check", *config).stdout

    assert "never overwrites" in run_fleetbrain("init", tmp_path, expected_status=1).stderr
    assert (tmp_path / "secrets/cluster.key").read_text() == secret
    run_fleetbrain("bootstrap", *config, "--id", 0, "--data-directory", tmp_path / "data/0",
                   expected_status=1)


def test_tasks_survive_a_kill_of_every_brain(cluster: LocalCluster) -> None:
    for brain_id in range(3):
        cluster.run_command("--api", cluster.get_api_url(brain_id),
                            "task", "submit", "north", f"t{brain_id}")
    cluster.stop_brains()
    cluster.start_brains()
    tasks = cluster.run_json_command("task", "list", "north")
    assert [task["id"] for task in tasks] == ["t0", "t1", "t2"]


def test_sigterm_hands_over_leadership_and_exits_cleanly(cluster: LocalCluster) -> None:
    leader_id = cluster.find_leader()
    assert cluster.stop_brain(leader_id, signal.SIGTERM) == 0
    assert read_events(cluster, leader_id)[-1] == "stopped"
    assert cluster.run_json_command("task", "submit", "north", "t1")["state"] == "queued"


def test_sighup_reloads_tokens_and_keeps_them_after_a_bad_file(cluster: LocalCluster) -> None:
    token = cluster.run_json_command("token", "create", "wms", "--role", "READ")["token"]
    assert cluster.send_request("GET", "/v1/brain", token=token).status == 401
    cluster.processes[0].send_signal(signal.SIGHUP)
    wait_until(lambda: cluster.send_request("GET", "/v1/brain", token=token).status == 200)
    assert cluster.send_request("POST", TASKS, {"id": "t1"}, token=token).status == 403
    assert cluster.send_request("POST", "/v1/brain/drain", token=token).status == 403

    cluster.run_command("token", "revoke", "wms")
    cluster.edit_config("workers = 1", "workers = 2")
    assert "needs a restart" in cluster.run_command("config", "reload", expected_status=1).stdout
    assert "reload_failed" in read_events(cluster, 0)
    assert cluster.send_request("GET", "/v1/brain", token=token).status == 200

    cluster.edit_config("workers = 2", "workers = 1")
    cluster.run_command("config", "reload")
    assert cluster.send_request("GET", "/v1/brain", token=token).status == 401


def test_the_ledger_works_while_a_reload_is_blocked(cluster: LocalCluster) -> None:
    # A FIFO blocks the reload as a slow name server does.
    path = cluster.directory / "secrets/tokens.toml"
    token = cluster.run_json_command("token", "create", "wms")["token"]
    new_path = path.rename(path.with_suffix(".new"))
    os.mkfifo(path)
    cluster.processes[0].send_signal(signal.SIGHUP)
    with path.open("w"):
        wait_until(lambda: cluster.send_request("POST", TASKS, {"id": "t1"}).status in (200, 201))
        # This signal arrives after the first reload has opened the file, so it needs a second one.
        new_path.rename(path)
        cluster.processes[0].send_signal(signal.SIGHUP)
        assert cluster.send_request("GET", "/v1/brain", token=token).status == 401
    wait_until(lambda: cluster.send_request("GET", "/v1/brain", token=token).status == 200)


def test_a_data_directory_belongs_to_one_process_and_one_brain(cluster: LocalCluster) -> None:
    arguments = ["brain", "--data-directory", cluster.get_data_directory(0), "--id"]
    assert "another process" in cluster.run_command(*arguments, 0, expected_status=1).stderr
    cluster.stop_brain(0)
    assert "belongs to brain 0" in cluster.run_command(*arguments, 1, expected_status=1).stderr


def test_a_damaged_brain_id_file_is_replaced(cluster: LocalCluster) -> None:
    path = cluster.get_data_directory(1) / "brain_id"
    for content in (b"", b"\0", b"\xff1"):
        cluster.stop_brain(1)
        path.write_bytes(content)
        cluster.start_brains()
        assert path.read_text() == "1"


def test_an_empty_disk_never_bootstraps(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    for brain_id in range(3):
        cluster.start_brain(brain_id)
    assert cluster.send_request("POST", TASKS, {"id": "t1"}).status == 503
    assert cluster.send_request("GET", "/readyz").status == 503


@pytest.mark.skipif(BINARY_DIRECTORY.parent.name in ("asan", "tsan"),
                    reason="a sanitizer's runtime must be the first preloaded library")
def test_brains_agree_despite_wrong_wall_clocks(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    cluster.bootstrap_brains()
    for brain_id, offset in enumerate(["+10d", "-10d", "+1h"]):
        cluster.start_brain(brain_id, make_clock_environment(offset))
    cluster.wait_until_ready()
    assert cluster.stop_brain(cluster.find_leader(), signal.SIGTERM) == 0
    assert cluster.run_json_command("task", "submit", "north", "t1")["state"] == "queued"
