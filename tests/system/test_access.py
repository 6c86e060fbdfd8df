"""Access that an operator withdraws must stay withdrawn, and secrets must stay private."""

import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import (
    BINARY_DIRECTORY, LocalCluster, make_clock_environment, run_fleetbrain, wait_until)


def distribute_files(cluster: LocalCluster, host_directory: Path) -> Path:
    """Returns the path of the configuration file's copy."""
    shutil.copytree(cluster.directory / "secrets", host_directory / "secrets", dirs_exist_ok=True)
    return Path(shutil.copy(cluster.config_path, host_directory))


@pytest.fixture
def distributed_cluster(create_cluster: Callable[..., LocalCluster],
                        tmp_path: Path) -> LocalCluster:
    """Brain 2 reads its own copy of the files, in tmp_path."""
    cluster = create_cluster()
    cluster.brain_config_paths[2] = distribute_files(cluster, tmp_path)
    cluster.bootstrap_brains()
    cluster.start_brains()
    return cluster


def test_reload_fails_while_a_brain_accepts_a_revoked_token(distributed_cluster: LocalCluster,
                                                            tmp_path: Path) -> None:
    cluster = distributed_cluster
    token = cluster.run_json_command("token", "create", "wms")["token"]

    def get_statuses() -> list[int]:
        return [cluster.send_request("GET", "/v1/brain", brain_id=brain_id, token=token).status
                for brain_id in range(3)]

    distribute_files(cluster, tmp_path)
    cluster.run_command("config", "reload")
    cluster.run_command("token", "revoke", "wms")
    result = cluster.run_command("config", "reload", expected_status=1)
    assert "Reloaded 2 of 3" in result.stdout and "different tokens.toml" in result.stdout
    assert get_statuses() == [401, 401, 200]

    # Without a local tokens.toml, the brains are compared with each other.
    config_path = distribute_files(cluster, tmp_path / "operator")
    (tmp_path / "operator/secrets/tokens.toml").unlink()
    run_fleetbrain("--config", config_path, "config", "reload", expected_status=1)

    distribute_files(cluster, tmp_path)
    cluster.run_command("config", "reload")
    assert get_statuses() == [401, 401, 401]
    run_fleetbrain("--config", config_path, "config", "reload")


@pytest.mark.parametrize("file_name,old_text,new_text", [
    ("fleetbrain.toml", "rack = 2", "rack = 7"), ("secrets/tls.crt", "\nM", "\nN")])
def test_reload_detects_other_content_and_ignores_formatting(
        distributed_cluster: LocalCluster, tmp_path: Path, file_name: str, old_text: str,
        new_text: str) -> None:
    path = tmp_path / file_name
    text = path.read_text()
    path.write_text("\ufeff# A comment.\n\n" + text, newline="\r\n")
    distributed_cluster.run_command("config", "reload")
    path.write_text(text.replace(old_text, new_text))
    result = distributed_cluster.run_command("config", "reload", expected_status=1)
    assert f"different {path.name}" in result.stdout


@pytest.mark.parametrize("robots,expected_files",
                         [("0-3", ["north-0.toml", "north-2.toml"]), ("1-1", [])])
def test_enrolling_a_range_keeps_robots_disabled(cluster: LocalCluster, tmp_path: Path, robots: str,
                                                 expected_files: list[str]) -> None:
    cluster.run_command("robot", "enroll", "north", "0-1", "--output-directory", cluster.directory)
    for robot_id in (1, 3):
        cluster.run_command("robot", "disable", "north", robot_id)
    result = cluster.run_command("robot", "enroll", "north", robots, "--output-directory", tmp_path)
    assert "Robot 1 stays disabled" in result.stderr
    assert sorted(os.listdir(tmp_path)) == expected_files
    disabled_robots = cluster.run_json_command("robot", "list", "north", "--mode", "disabled")
    assert [robot["id"] for robot in disabled_robots] == [1, 3]


@pytest.mark.parametrize("mode,expected_mode", [(0o644, 0o600), (0o640, 0o640)])
def test_a_redirected_token_is_not_readable_by_all(create_cluster: Callable[..., LocalCluster],
                                                   mode: int, expected_mode: int) -> None:
    cluster = create_cluster()
    path = cluster.directory / "new.token"
    with path.open("w") as output:
        path.chmod(mode)
        subprocess.run([BINARY_DIRECTORY / "fleetbrain", "--config", cluster.config_path,
                        "token", "create", "wms"], stdout=output, check=True)
    assert path.read_text().startswith("fbt_")
    assert path.stat().st_mode & 0o777 == expected_mode


def test_tokens_are_limited_to_their_sites_and_lifetime(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=1, sites=["north", "south"])
    for arguments in (["--site", "west"], ["--site", "north", "--role", "metrics"]):
        cluster.run_command("token", "create", "refused", *arguments, expected_status=1)
    token = cluster.run_json_command("token", "create", "north", "--role", "admin",
                                     "--site", "north", "--expires-in-days", 1)["token"]
    brief_token = cluster.run_json_command("token", "create", "brief",
                                           "--expires-in-days", 0.00002)["token"]
    assert [entry["sites"] for entry in cluster.run_json_command("token", "list")] == [
        None, ["north"], None]
    cluster.bootstrap_brains()
    cluster.start_brains()
    for method, target, expected_status in [
            ("GET", "/v1/sites/north/tasks", 200), ("HEAD", "/v1/sites/north/tasks", 200),
            ("GET", "/v1/sites/south/tasks", 403), ("HEAD", "/v1/sites/%73outh/tasks", 403),
            ("POST", "/v1/sites/south/robots/1/disable", 403), ("GET", "/v1/sites/west/tasks", 403),
            ("GET", "/metrics", 403), ("POST", "/v1/brain/drain", 403), ("HEAD", "/healthz", 200)]:
        assert cluster.send_request(method, target, token=token).status == expected_status, target
    assert cluster.send_request("GET", "/v1/sites", token=token).parse_json() == {
        "sites": [{"name": "north", "id": 0}]}
    (cluster.directory / "token").write_text(token)
    assert "limited to sites=north" in cluster.run_command(
        "brain", "list", "--token-file", cluster.directory / "token", expected_status=1).stderr
    wait_until(lambda: cluster.send_request("GET", "/v1/sites", token=brief_token).status == 401)
    assert "brief expired at" in cluster.send_request("GET", "/v1/sites", token=brief_token).text


@pytest.mark.parametrize("offset,expected_status,expected_text", [
    ("+3640d", 0, "warning: tls.crt expires at"), ("+3660d", 1, "tls.crt expired at")])
def test_config_check_reports_the_certificate_expiry(
        create_cluster: Callable[..., LocalCluster], offset: str, expected_status: int,
        expected_text: str) -> None:
    result = subprocess.run(
        [BINARY_DIRECTORY / "fleetbrain", "--config", create_cluster().config_path,
         "config", "check"],
        env=os.environ | make_clock_environment(offset), capture_output=True, text=True)
    assert result.returncode == expected_status
    assert expected_text in result.stdout + result.stderr
