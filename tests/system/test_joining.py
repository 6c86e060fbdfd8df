"""Brains that no file lists join a running cluster, serve its arms, and leave."""

import json
import re
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from fleet_run import FleetRun
from local_cluster import (BINARY_DIRECTORY, TIMEOUT_S, LocalCluster, run_fleetbrain,
                           start_process, wait_until)

Process = subprocess.Popen[bytes]
PYTHON_POLICY = """
[policy]
kind = "python"

[policy.python]
command = ["python3", "policy.py"]
"""
JOINT_TABLE = """
[[policy.joints]]
name = "elbow"
type = "continuous"
max_velocity = 1
max_acceleration = 1
"""


def create_joining_host(cluster: LocalCluster, name: str, config_text: str = "") -> Path:
    """Returns the path of a file without brains, beside a copy of cluster.key."""
    directory = cluster.directory / name
    (directory / "secrets").mkdir(parents=True)
    shutil.copy(cluster.directory / "secrets/cluster.key", directory / "secrets")
    (directory / "fleetbrain.toml").write_text(config_text)
    return directory / "fleetbrain.toml"


def list_join_arguments(cluster: LocalCluster, config_path: Path) -> list[object]:
    return ["brain", "--config", config_path, "--join", f"{cluster.host}:{cluster.base_port + 1}"]


def get_site_status(cluster: LocalCluster, site: str = "north") -> dict[str, Any]:
    response = cluster.send_request("GET", f"/v1/sites/{site}/status")
    return dict(response.parse_json()) if response.status == 200 else {"brains": [], "zones": []}


def list_joined_brains(cluster: LocalCluster, site: str = "north") -> list[dict[str, Any]]:
    return [brain for brain in get_site_status(cluster, site)["brains"] if brain["joined"]]


@pytest.fixture
def join_brain() -> Iterator[Callable[..., Process]]:
    """Takes a cluster, a name for the brain's directory, and further options."""
    with ExitStack() as stack:
        def join(cluster: LocalCluster, name: str, *options: object) -> Process:
            arguments = list_join_arguments(cluster, create_joining_host(cluster, name))
            process = start_process([BINARY_DIRECTORY / "fleetbrain", *arguments, *options],
                                    cluster.directory / f"{name}.log")
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        yield join


def test_joined_brains_take_the_overflow_and_leave(
        create_cluster: Callable[..., LocalCluster], join_brain: Callable[..., Process]) -> None:
    cluster = create_cluster()
    # Each listed brain computes about 115 chunks a second, and the arms need 400.
    cluster.edit_config("per_robot_ms = 2\n", "per_robot_ms = 7.5\n")
    cluster.bootstrap_brains()
    cluster.start_brains()
    with FleetRun(cluster, "north", robot_count=40, duration_s=25, tasks_per_robot_hour=900) as run:
        run.wait_for_phase("measuring")
        drained, killed = (join_brain(cluster, name, "--zone", "cloud")
                           for name in ("drained", "killed"))
        wait_until(lambda: sum(brain["site_robots"] > 0
                               for brain in list_joined_brains(cluster)) == 2)
        home, cloud = get_site_status(cluster)["zones"]
        assert home["home"] and (cloud["name"], cloud["brains"]) == ("cloud", 2)
        assert cloud["round_trip_ms"] > 0
        wait_until(lambda: get_site_status(cluster)["zones"][1]["desired_brains"] > 0)
        assert 'fleetbrain_site_zone_desired_brains{site="north",pool="default",zone="cloud"}' in (
            cluster.send_request("GET", "/metrics", brain_id=cluster.find_leader()).text)

        brain_id = list_joined_brains(cluster)[0]["id"]
        assert cluster.run_json_command("brain", "drain", brain_id)["robots"] == 0
        wait_until(lambda: sorted(brain["state"] for brain in list_joined_brains(cluster)) == [
            "draining", "serving"])
        assert not cluster.run_json_command("brain", "resume", brain_id)["draining"]
        wait_until(lambda: [(entry["action"], entry["target"]) for entry in cluster.send_request(
            "GET", "/v1/sites/north/audit").parse_json()["entries"]][-2:] == [
                ("brain.drain", str(brain_id)), ("brain.resume", str(brain_id))])

        killed.kill()
        cluster.run_command("config", "reload")
        drained.send_signal(signal.SIGTERM)
        assert drained.wait(TIMEOUT_S) == 0
        assert "drain_timed_out" not in (cluster.directory / "drained.log").read_text()
        wait_until(lambda: len(get_site_status(cluster)["brains"]) == 3)
        report = run.wait_for_report()
        assert report["picks_saved"] == report["picks_physical"] > 0
    assert sorted(path.name for path in (cluster.directory / "drained").rglob("*")) == [
        "cluster.key", "fleetbrain.toml", "secrets"]


def test_joined_brain_follows_the_reloads_of_listed_ones(
        cluster: LocalCluster, join_brain: Callable[..., Process]) -> None:
    join_brain(cluster, "joined", "--listen-api", cluster.get_api_address(3))
    wait_until(lambda: list_joined_brains(cluster))
    assert cluster.send_request("GET", "/v1/sites/north/status", brain_id=3).status == 200

    token = json.loads(cluster.run_command("token", "create", "reader", "--role", "read",
                                           "--json").stdout)["token"]
    cluster.run_command("site", "add", "south")
    cluster.run_command("config", "reload")
    cluster.run_command("ledger", "bootstrap", "south")
    wait_until(lambda: list_joined_brains(cluster, "south"))
    assert cluster.send_request("GET", "/v1/brain", brain_id=3, token=token).status == 200

    cluster.run_command("token", "revoke", "reader")
    cluster.run_command("config", "reload")
    wait_until(lambda: cluster.send_request("GET", "/v1/brain", brain_id=3,
                                            token=token).status == 401)


def test_new_leader_learns_of_a_joined_brain(
        cluster: LocalCluster, join_brain: Callable[..., Process]) -> None:
    join_brain(cluster, "joined", "--zone", "cloud", "--workers", 2)
    brain_id = wait_until(lambda: list_joined_brains(cluster))[0]["id"]
    cluster.stop_brain(cluster.find_leader())
    wait_until(lambda: [brain["id"] for brain in list_joined_brains(cluster)] == [brain_id])


def test_commands_include_joined_brains(
        cluster: LocalCluster, join_brain: Callable[..., Process]) -> None:
    join_brain(cluster, "joined", "--zone", "cloud", "--listen-api", cluster.get_api_address(3))
    wait_until(lambda: cluster.run_json_command("status")["brains"]["ready"] == 4)
    listed, *_, joined = cluster.run_json_command("brain", "list")
    assert (joined["joined"], joined["zone"], joined["version"]) == (
        True, "cloud", listed["version"])
    assert not listed["joined"]
    assert "has not reported to a leader" in cluster.run_command(
        "brain", "drain", joined["id"] + 1, expected_status=1).stderr

    cluster.edit_config("\nrate_hz = 10 ", "\nrate_hz = 9 ")
    assert "Reloaded 4 of 4 brains" in cluster.run_command("config", "reload").stdout
    listed_metrics, joined_metrics = (
        cluster.send_request("GET", "/metrics", brain_id=brain_id).text for brain_id in (0, 3))
    # Otherwise the alerts FleetbrainConfigMismatch and FleetbrainDiskAlmostFull would fire.
    digest_lines = re.findall(r"(?m)^fleetbrain_config_digest.*$", joined_metrics)
    assert digest_lines and set(digest_lines) <= set(listed_metrics.splitlines())
    assert "fleetbrain_data_available_bytes" not in joined_metrics

    (cluster.directory / "joined/fleetbrain.toml").write_text("not toml")
    output = cluster.run_command("config", "reload", expected_status=1).stdout
    assert "Reloaded 3 of 4 brains" in output and str(joined["id"]) in output


def test_rotation_waits_for_running_joined_brains_only(
        cluster: LocalCluster, join_brain: Callable[..., Process]) -> None:
    outdated = join_brain(cluster, "outdated")
    wait_until(lambda: list_joined_brains(cluster))
    cluster.run_command("secret", "add")
    cluster.stop_brains()
    cluster.start_brains()
    outdated_id = wait_until(lambda: list_joined_brains(cluster))[0]["id"]
    assert f"the joined brain {outdated_id} " in cluster.run_command(
        "secret", "activate", expected_status=1).stderr

    outdated.kill()
    join_brain(cluster, "current")
    wait_until(lambda: [brain["id"] != outdated_id for brain in list_joined_brains(cluster)]
               == [True])
    cluster.run_command("secret", "activate")


def test_second_brain_with_an_id_exits(
        cluster: LocalCluster, join_brain: Callable[..., Process]) -> None:
    first = join_brain(cluster, "first", "--id", 77, "--zone", "first")
    wait_until(lambda: list_joined_brains(cluster))
    second = join_brain(cluster, "second", "--id", 77, "--zone", "second")
    assert second.wait(TIMEOUT_S) == 1
    assert "another running brain has id=77" in (cluster.directory / "second.log").read_text()
    assert first.poll() is None

    first.kill()
    join_brain(cluster, "successor", "--id", 77, "--zone", "successor")
    wait_until(lambda: [(brain["zone"], brain["state"]) for brain in list_joined_brains(cluster)]
               == [("successor", "serving")])


def test_brain_that_starts_while_no_host_answers_joins_later(
        cluster: LocalCluster, join_brain: Callable[..., Process]) -> None:
    cluster.stop_brains()
    waiting = join_brain(cluster, "waiting", "--zone", "cloud")
    stopped = join_brain(cluster, "stopped")
    with pytest.raises(subprocess.TimeoutExpired):
        waiting.wait(12)
    assert (cluster.directory / "waiting.log").read_text().count("join_unanswered") == 1

    wait_until(lambda: "Connection refused" in (cluster.directory / "stopped.log").read_text())
    stopped.terminate()
    assert stopped.wait(TIMEOUT_S) == 0

    cluster.start_brains()
    wait_until(lambda: [brain["zone"] for brain in list_joined_brains(cluster)] == ["cloud"])


@pytest.mark.parametrize("address", ["127.0.0.1:99999", "127.0.0.1:", "http://127.0.0.1:7401/"])
def test_malformed_address_is_not_retried(
        create_cluster: Callable[..., LocalCluster], address: str) -> None:
    config_path = create_joining_host(create_cluster(), "malformed")
    result = run_fleetbrain("brain", "--config", config_path, "--join", address, expected_status=1)
    assert f'--join: address "{address}" is not HOST:PORT' in result.stderr


def test_refusal_names_its_cause(cluster: LocalCluster) -> None:
    def get_refusal(config_path: Path, *options: object) -> str:
        return run_fleetbrain(*list_join_arguments(cluster, config_path), *options,
                              expected_status=1).stderr

    foreign_path = create_joining_host(cluster, "foreign")
    (foreign_path.parent / "secrets/cluster.key").write_text("ab" * 32)
    assert "does not accept this host's cluster.key" in get_refusal(foreign_path)
    assert 'differ from the cluster\'s 6, first at joint "elbow"' in get_refusal(
        create_joining_host(cluster, "other_joints", JOINT_TABLE))
    config_path = create_joining_host(cluster, "valid")
    assert "id=1: a [[brains]] table has it" in get_refusal(config_path, "--id", 1)
    assert "cannot join with --id 77" in get_refusal(
        create_joining_host(cluster, "real_policy", PYTHON_POLICY + JOINT_TABLE), "--id", 77)
    assert "--zone: expected a name" in get_refusal(config_path, "--zone", "a b")
    assert "other machines cannot connect" in get_refusal(
        config_path, "--robot-address", "0.0.0.0:7400")
