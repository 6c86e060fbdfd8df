"""Rollouts of Python policies on real brains, while simulated arms pick."""

import re
import sys
from collections.abc import Callable
from typing import Any

from fleet_run import FleetRun
from local_cluster import (BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster, start_process,
                           wait_until)

sys.path.insert(0, str(SOURCE_DIRECTORY / "python"))
from fleetbrain.client import Client  # noqa: E402

MODEL_PATH = "/v1/sites/north/pools/default/model"
# Holds each arm's position. The version "crash" exits at the first input that has a task, and
# "jump" starts its chunks far from the arm.
POLICY_SOURCE = f"""
import os, pathlib, sys
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
from fleetbrain.policy import Chunk, serve_policy

def compute_chunks(batch):
    if sys.argv[1] == "crash" and any(entry.task for entry in batch):
        os._exit(3)
    if any(entry.tensors for entry in batch):
        pathlib.Path("served-" + sys.argv[1]).touch()
    offset = 50 if sys.argv[1] == "jump" else 0
    return [Chunk(entry.committed_positions[-1:] + offset, step_s=0.05) for entry in batch]

serve_policy(compute_chunks)
"""


def declare_version(cluster: LocalCluster, name: str, program: str = "policy.py") -> None:
    (cluster.directory / "policy.py").write_text(POLICY_SOURCE)
    with cluster.config_path.open("a") as file:
        file.write(f'\n[policy.versions.{name}]\nkind = "python"\n'
                   f'python.command = ["{sys.executable}", "-B", "{program}", "{name}"]\n')
    cluster.run_command("config", "reload")


def get_model(cluster: LocalCluster) -> Any:
    return cluster.run_json_command("model", "status", "--site", "north")[0]


def count_robots(cluster: LocalCluster, version: str) -> int:
    return sum(entry["robots"] for entry in get_model(cluster)["versions"]
               if entry["version"] == version)


def test_python_version_is_rolled_out_across_a_leader_change_and_back(
        cluster: LocalCluster) -> None:
    declare_version(cluster, "hold")
    with FleetRun(cluster, "north", robot_count=8, duration_s=300, tasks_per_robot_hour=0):
        wait_until(lambda: count_robots(cluster, "default") == 8)
        cluster.run_command("model", "rollout", "hold", "--stages", "25,100", "--stage-duration", 3,
                            "--min-attempts", 0, "--max-slowdown", 1_000_000)
        wait_until(lambda: get_model(cluster)["rollout"]["state"] != "loading")
        cluster.stop_brain(cluster.find_leader())
        cluster.start_brains()
        cluster.run_command("model", "rollout", "hold", "--wait")
        wait_until((cluster.directory / "served-hold").exists)
        assert count_robots(cluster, "hold") == 8
        wait_until(lambda: any(
            re.search(r'model_chunks_total\{version="hold"\} [1-9]',
                      cluster.send_request("GET", "/metrics", brain_id=brain_id).text)
            for brain_id in cluster.processes))

        cluster.edit_config('"policy.py", "hold"', '"other.py", "hold"')
        response = cluster.send_request("POST", "/v1/brain/reload")
        assert response.status == 409 and "loaded version hold" in response.text

        cluster.run_command("model", "rollback", "--wait", "--reason", "test")
        assert count_robots(cluster, "default") == 8
    entries = cluster.send_request("GET", "/v1/sites/north/audit").parse_json()["entries"]
    assert [(entry["action"], entry["target"]) for entry in entries
            if entry["action"].startswith("model")] == [("model.rollout", "default"),
                                                        ("model.rollback", "default")]


def test_failing_versions_stop_at_every_site_and_picks_name_their_version(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(sites=("north", "south"))
    with cluster.config_path.open("a") as file:
        file.write("\n[policy.versions.v2]\n")
    cluster.bootstrap_brains()
    cluster.start_brains()
    declare_version(cluster, "missing", "missing.py")
    declare_version(cluster, "crash")
    with (FleetRun(cluster, "north", robot_count=8, duration_s=300, tasks_per_robot_hour=600),
          Client(cluster.get_api_url(), cluster.token, "north") as client):
        assert wait_until(lambda: client.read_picks().picks)[0].model_version == "default"
        for version in ("missing", "crash"):
            cluster.run_command("model", "rollout", version, "--stages", "25,100", "--wait",
                                "--max-slowdown", 1_000_000, expected_status=1)
            for site in cluster.run_json_command("model", "status"):
                assert site["stable_version"] == "default"
                assert "the policy process" in site["rollout"]["stop_reason"]

        client.start_rollout("v2", stages=[50, 100], stage_duration_s=0, min_attempts=1,
                             max_slowdown_percent=1_000_000)
        wait_until(lambda: client.get_model().stable_version == "v2")
        versions = {pick.model_version for pick in client.read_picks().picks}
        assert versions - {"crash"} == {"default", "v2"}
        assert "v2" in {event.model_version for event in client.read_events().events}
        client.roll_back("v2")
        wait_until(lambda: client.get_model().stable_version == "default")


def test_version_whose_chunks_the_arms_refuse_is_stopped(cluster: LocalCluster) -> None:
    declare_version(cluster, "jump")
    with FleetRun(cluster, "north", robot_count=40, duration_s=300, tasks_per_robot_hour=0):
        wait_until(lambda: count_robots(cluster, "default") == 40)
        cluster.run_command("model", "rollout", "jump", "--stages", "25,100", "--wait",
                            "--max-slowdown", 1_000_000, expected_status=1)
        assert "robots refused chunks" in get_model(cluster)["rollout"]["stop_reason"]
        wait_until(lambda: cluster.send_request("GET", "/v1/sites/north/status")
                   .parse_json()["robots"]["cloud"] == 40)


def test_rollback_keeps_the_version_of_a_site_outside_the_newest_rollout(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(sites=("north", "south"))
    cluster.edit_config("[policy.simulated]",
                        "[policy.versions.v1]\n[policy.versions.v2]\n[policy.simulated]")
    cluster.bootstrap_brains()
    cluster.start_brains()
    options = ["--stages", 100, "--stage-duration", 0, "--min-attempts", 0, "--wait"]
    cluster.run_command("model", "rollout", "v1", *options)
    cluster.run_command("model", "rollout", "v2", "--site", "north", *options)
    assert "v1, v2" in cluster.run_command("model", "rollback", expected_status=1).stderr
    cluster.run_command("model", "rollback", "--site", "north", "--wait")
    sites = cluster.run_json_command("model", "status")
    assert [site["stable_version"] for site in sites] == ["v1", "v1"]
    assert "model status" in cluster.run_command("site", "add", "west").stdout


def test_site_without_a_leader_does_not_delay_the_rollback_of_another(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(sites=("east", "north"), brain_count=1)
    cluster.edit_config("[policy.simulated]", "[policy.versions.v1]\n[policy.simulated]")
    cluster.start_brain(0)
    cluster.run_command("ledger", "bootstrap", "north")
    cluster.run_command("model", "rollout", "v1", "--site", "north")
    with start_process([BINARY_DIRECTORY / "fleetbrain", "--config", cluster.config_path, "model",
                        "rollback", "v1", "--timeout", 3600],
                       cluster.directory / "rollback.log") as process:
        try:
            wait_until(lambda: get_model(cluster)["rollout"]["state"] == "rolled_back")
        finally:
            process.kill()
    result = cluster.run_command("model", "rollback", "--site", "east", "--site", "north",
                                 "--timeout", 1, expected_status=1)
    assert "Nothing was rolled back" in result.stderr


def test_requests_can_only_name_a_declared_version(cluster: LocalCluster) -> None:
    cluster.find_leader()
    for body, expected_status, expected_text in [
            ({"version": "v9"}, 409, "does not declare version=v9"),
            ({"version": "v9", "command": ["true"]}, 400, "command"),
            ({"version": "a b"}, 400, "version"),
            ({}, 400, "version"),
            ({"version": "v9", "stages": [50, 10, 100]}, 400, "ascending"),
            ({"version": "v9", "stages": [50]}, 400, "end with 100")]:
        response = cluster.send_request("POST", MODEL_PATH + "/rollout", body)
        assert (response.status, expected_text in response.text) == (expected_status, True), body
    assert cluster.send_request("GET", MODEL_PATH.replace("default", "other")).status == 404
    assert "no rollout" in cluster.run_command("model", "rollback", expected_status=1).stderr
