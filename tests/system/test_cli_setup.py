"""The commands that set a cluster up: `init`, `config` and `robot enroll`."""

import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import (BINARY_DIRECTORY, TIMEOUT_S, LocalCluster, run_fleetbrain, start_process,
                           wait_until)


def test_config_check_ignores_its_own_open_file_limit(tmp_path: Path) -> None:
    run_fleetbrain("init", tmp_path)
    result = subprocess.run(
        ["prlimit", "--nofile=1024", BINARY_DIRECTORY / "fleetbrain", "config", "check"],
        cwd=tmp_path, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("hosts, expected_racks, expected_replicas", [
    ("1,1,2,2,3,3", [0, 0, 1, 1, 2, 2], [0, 2, 4]),
    ("1,2,3,1,2,3", [0, 1, 2, 0, 1, 2], [0, 1, 2]),
    ("1@7,1,2,3@4", [7, 7, 1, 4], [0, 2, 3]),
    ("1,1,1,1", [0, 1, 2, 3], [0, 1, 2])])
def test_init_assigns_racks_by_host(tmp_path: Path, hosts: str, expected_racks: list[int],
                                    expected_replicas: list[int]) -> None:
    run_fleetbrain("init", tmp_path, "--replicas", 3,
                   "--hosts", ",".join("127.0.0." + host for host in hosts.split(",")))
    config = tomllib.loads((tmp_path / "fleetbrain.toml").read_text())
    assert [brain["rack"] for brain in config["brains"]] == expected_racks
    assert config["sites"][0]["replicas"] == expected_replicas


def test_certificate_has_an_ipv6_host_as_an_address(tmp_path: Path) -> None:
    run_fleetbrain("init", tmp_path, "--hosts", "[::1]")
    assert b"IP Address:0:0:0:0:0:0:0:1" in subprocess.check_output(
        ["openssl", "x509", "-in", tmp_path / "secrets/tls.crt", "-ext", "subjectAltName"])


@pytest.mark.parametrize("command", ["config reload", "brain drain 0"])
def test_command_waits_for_its_brain(cluster: LocalCluster, command: str) -> None:
    cluster.stop_brain(0)
    log_path = cluster.directory / "command.log"
    process = start_process([BINARY_DIRECTORY / "fleetbrain", *command.split(),
                             "--config", cluster.config_path, "--timeout", TIMEOUT_S], log_path)
    wait_until(lambda: process.poll() is not None or "retrying" in log_path.read_text())
    cluster.start_brain(0)
    assert process.wait(TIMEOUT_S) == 0, log_path.read_text()


def test_enroll_refuses_a_retired_secret(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.bootstrap_brains()
    cluster.start_brains()
    enroll = ("robot", "enroll", "north", 0, "--output-directory", cluster.directory)
    key_path = cluster.directory / "secrets/cluster.key"
    retired_key = key_path.read_text()
    for step in ("add", "activate", "retire"):
        cluster.run_command("secret", step, *(["--accept-lockout"] if step == "retire" else []))
        if step != "retire":
            cluster.run_command(*enroll)
        cluster.stop_brains()
        cluster.start_brains()
        cluster.run_command(*enroll)
    credentials = (cluster.directory / "north-0.toml").read_text()
    key_path.write_text(retired_key)
    assert "have not loaded" in cluster.run_command(*enroll, expected_status=1).stderr
    assert (cluster.directory / "north-0.toml").read_text() == credentials


def test_status_warns_of_robots_that_have_never_booted(cluster: LocalCluster) -> None:
    cluster.run_command("robot", "enroll", "north", "0-1", "--output-directory", cluster.directory)
    expected_warning = "warning: site north: 2 of its enrolled robots have never booted"
    wait_until(lambda: expected_warning in subprocess.run(
        [BINARY_DIRECTORY / "fleetbrain", "status", "--config", cluster.config_path],
        capture_output=True, text=True).stdout)
