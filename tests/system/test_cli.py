"""The operator's commands, against real brains."""

import json
import os
import re
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fleet_run import FleetRun
from local_cluster import BINARY_DIRECTORY, TIMEOUT_S, LocalCluster, run_fleetbrain, wait_until


def test_task_life_cycle(cluster: LocalCluster) -> None:
    task_id = "order 7/a?b=%41"
    submit = ["task", "submit", "north", task_id, "--robot", 3, "--payload", '{"bin": "A"}']
    assert "is queued" in cluster.run_command(*submit).stdout
    assert "already exists" in cluster.run_command(*submit).stdout
    assert "HTTP 409" in cluster.run_command(*submit, "--priority=-1", expected_status=1).stderr

    task = cluster.run_json_command("task", "show", "north", task_id)
    assert (task["id"], task["robot"], task["payload"]) == (task_id, 3, {"bin": "A"})
    resolve = ["task", "resolve", "north", task_id, "PICKED", "--attempt", 1]
    assert "HTTP 409" in cluster.run_command(*resolve, expected_status=1).stderr
    assert cluster.run_json_command("task", "cancel", "north", task_id)["state"] == "cancelled"

    heading, row = cluster.run_command("task", "list", "north").stdout.splitlines()
    assert heading.index("STATE") == row.index("cancelled")
    assert "HTTP 404" in cluster.run_command("task", "show", "south", "t", expected_status=1).stderr
    assert cluster.run_command("picks", "north", "--json").stdout == ""


def test_task_files_in_each_form(cluster: LocalCluster, tmp_path: Path) -> None:
    tasks = [{"id": f"t{index:04}"} for index in range(2500)]
    path = tmp_path / "tasks.json"
    path.write_bytes(("\ufeff" + "\r\n\r\n".join(map(json.dumps, tasks))).encode())
    submit = ["task", "submit", "north", "--file"]
    assert "2500 new" in cluster.run_command(*submit, path).stdout
    for text in [json.dumps(tasks), json.dumps({"tasks": tasks}, indent=2)]:
        assert "2500 already" in cluster.run_command(*submit, "-", input_text=text).stdout

    invalid_tasks = [{"id": "a", "payload": [[1]]}, {"id": "b", "priority": "high"}]
    for text, expected_text in [
        ('{"id": "a"}\n{"id": }', "-:2:"), ("[" * 100_000, "nested"),
        ('{"task_id": "a"}\n{"task_id": "b"}', "task_id"),
        ('[\n{"id": "a", "payload": 18446744073709551616}]', "-:2: the integer 1844"),
        ("\n\n".join(map(json.dumps, invalid_tasks)), "-:3: task.priority must be an integer"),
        (json.dumps(invalid_tasks, indent=1), "-:10: task.priority must be an integer"),
        (json.dumps({"tasks": invalid_tasks}, indent=1), "-:11: task.priority must be an integer"),
        ('[{"id": "a"},\n7\n]', "-:2: task must be an object"),
        ('[{"id": "a"},\n{"id": "b", "id": "c"}]', '-:2: field "id" appears twice'),
        (json.dumps({str(index): {} for index in range(5000)}), 'unknown field "task.0"'),
        ('{"id": "t0001", "priority": 1}', "refused"),
        ('{"id": "a"}\n\0{"id": "b"}', "-:2: NUL byte at offset 12"),
        ('[{"id": "a"}]\0[{"id": "b"}]', "NUL byte"), ("name;payload\r\na;{}\r\n", "CSV"),
        ("", "no task"), ("\ufeff\r\n", "no task"), ('{"tasks": []}', "no task"),
    ]:
        result = cluster.run_command(*submit, "-", input_text=text, expected_status=1)
        assert expected_text in result.stderr
    cluster.run_command("task", "show", "north", "a", expected_status=1)

    listed = cluster.run_json_command("task", "list", "north", "--limit", 2400, "--after", "t0009")
    assert [task["id"] for task in listed] == [task["id"] for task in tasks[10:2410]]


def test_task_array_is_not_parsed_in_quadratic_time(tmp_path: Path) -> None:
    # A scan of the array after each object would take 2 * 10^12 steps, and reach the timeout.
    path = tmp_path / "tasks.json"
    path.write_text("[" + "{}," * 2_000_000 + "{}]")
    result = run_fleetbrain("task", "submit", "north", "--file", path, expected_status=1)
    assert "task.id is required" in result.stderr


def test_brain_list_drain_and_resume(cluster: LocalCluster) -> None:
    def get_states() -> list[str]:
        return [brain["state"] for brain in cluster.run_json_command("brain", "list")]

    cluster.run_command("brain", "drain", 1)
    assert cluster.send_request("GET", "/readyz", brain_id=1).status == 503
    cluster.stop_brain(2)
    assert get_states()[1:] == ["draining", "down"]
    cluster.run_command("brain", "resume", 1)
    cluster.start_brains()
    assert "draining" not in get_states()


def test_picks_and_robots_of_a_working_fleet(cluster: LocalCluster, tmp_path: Path) -> None:
    def count_served_robots() -> int:
        return sum(brain["robots"] for brain in cluster.run_json_command("brain", "list"))

    with FleetRun(cluster, "north", robot_count=3, duration_s=300, tasks_per_robot_hour=0):
        cluster.run_command("task", "submit", "north", "fleetsim-1", "--robot", 1)
        pick = cluster.run_json_command("picks", "north", "--follow", "--limit", 1)
        assert (pick["task_id"], pick["robot"]) == ("fleetsim-1", 1)
        assert cluster.run_command("picks", "north").stdout.split()[-1] == "fleetsim-1"
        wait_until(lambda: cluster.run_json_command("status")["sites"][0]["cloud"] == 3)
        assert "booted" in cluster.run_command("robot", "show", "north", 1).stdout

        cluster.run_command("robot", "disable", "north", 1)
        wait_until(lambda: count_served_robots() == 2)
        assert "has disabled it" in cluster.run_command("robot", "show", "north", 1).stdout
        assert "epoch" in cluster.run_command("robot", "list", "north", "--mode", "cloud").stdout

        robots = [cluster.run_json_command("robot", "enroll", "north", robot_id,
                                           "--output-directory", tmp_path)[0]
                  for robot_id in (0, 1)]
        assert [robot["key_generation"] for robot in robots] == [0, 1]
        assert (tmp_path / "north-1.toml").stat().st_mode & 0o777 == 0o600


def test_status_fails_without_a_quorum(cluster: LocalCluster) -> None:
    leader_id = cluster.find_leader()
    # The follower stops first, or it could elect the survivor between the two stops.
    cluster.stop_brain((leader_id + 1) % 3)
    cluster.stop_brain(leader_id)
    result = cluster.run_command("status", expected_status=1)
    assert "2 down" in result.stdout and "no leader" in result.stdout


def test_a_refused_token_is_not_reported_as_brains_down(
        cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("FLEETBRAIN_TOKEN", "fbt_revoked")
    for command in (["status"], ["brain", "list"]):
        result = cluster.run_command(*command, expected_status=1)
        assert result.stdout == "" and "HTTP 401" in result.stderr


def test_resolving_a_queued_task_names_its_state(cluster: LocalCluster) -> None:
    cluster.run_command("task", "submit", "north", "t1")
    result = cluster.run_command("task", "resolve", "north", "t1", "picked", expected_status=1)
    assert "state=queued" in result.stderr


def test_reload_refuses_another_id_or_group_id_for_a_site(cluster: LocalCluster) -> None:
    text = cluster.config_path.read_text()
    for changed_text in (text.replace("[[sites]]\nid = 0", "[[sites]]\nid = 7"),
                         re.sub(r'group_id = "\w+"', 'group_id = "0123456789abcdef"', text)):
        cluster.config_path.write_text(changed_text)
        result = cluster.run_command("config", "reload", expected_status=1)
        assert "site north identify its ledger" in result.stdout
    cluster.run_command("task", "submit", "north", "t1")


def test_a_misspelled_command_is_named() -> None:
    for arguments in (["tsak"], ["task", "tsak", "north"]):
        assert "tsak" in run_fleetbrain(*arguments, expected_status=2).stderr


def test_config_check_names_file_line_and_key(tmp_path: Path) -> None:
    run_fleetbrain("init", tmp_path, "--hosts", "127.0.0.1@0,127.0.0.2@0,127.0.0.3@1")
    path = tmp_path / "fleetbrain.toml"
    check = ["config", "check", "--config", path]
    assert "loses its quorum if rack 0 fails" in run_fleetbrain(*check).stdout

    text = path.read_text()
    path.write_text(text.replace("horizon_ms = 800", "horizon_ms = 150"))
    assert "warning: horizon_ms=150 is less than two periods" in run_fleetbrain(*check).stdout

    path.write_text(text.replace("horizon_ms", "horizon"))
    line_number = text[:text.index("horizon_ms")].count("\n") + 1
    expected_error = f"error: {path}:{line_number}: control.horizon: unknown key\n"
    assert run_fleetbrain(*check, expected_status=1).stderr == expected_error


def test_usage_errors_exit_with_status_2() -> None:
    for arguments in [[], ["task"], ["brain"], ["task", "submit", "north"], ["init"], ["unknown"]]:
        assert run_fleetbrain(*arguments, expected_status=2).stderr


def test_integer_arguments_are_decimal(cluster: LocalCluster) -> None:
    cluster.run_command("task", "submit", "north", "t1", "--robot", "010", "--priority=-010")
    task = cluster.run_json_command("task", "show", "north", "t1")
    assert (task["robot"], task["priority"]) == (10, -10)
    assert "id=19" in cluster.run_command("brain", "drain", "019", expected_status=1).stderr
    for text in ["", "0x1"]:
        for command in (["robot", "disable", "north"], ["brain", "drain"],
                        ["ledger", "backup", "north", cluster.directory / "backup", "--from"]):
            assert "decimal" in cluster.run_command(*command, text, expected_status=2).stderr


def test_a_failed_write_to_stdout_is_an_error(cluster: LocalCluster) -> None:
    for arguments in (["token", "list"], ["token", "list", "--json"], ["picks", "north"]):
        with open("/dev/full", "w") as output:
            result = subprocess.run(
                [BINARY_DIRECTORY / "fleetbrain", "--config", cluster.config_path, *arguments],
                stdout=output, stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1 and "No space left on device" in result.stderr


def test_token_variable_may_end_in_a_line_break(
        cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("FLEETBRAIN_TOKEN", cluster.token + "\r")
    run_fleetbrain("--api", cluster.get_api_url(), "task", "list", "north")


def test_concurrent_edits_are_all_saved(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    names = {f"name{index}" for index in range(12)}
    commands = [["token", "revoke", "admin"], *(["token", "create", name] for name in names),
                *(["site", "add", name] for name in names)]
    with ThreadPoolExecutor(len(commands)) as executor:
        list(executor.map(lambda command: cluster.run_command(*command), commands))
    assert {token["name"] for token in cluster.run_json_command("token", "list")} == names
    assert cluster.run_json_command("config", "check")["sites"] == 1 + len(names)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_edits_by_root_keep_the_owner_and_mode(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    for path, command in [(cluster.directory / "secrets/tokens.toml", ["token", "create", "wms"]),
                          (cluster.config_path, ["site", "add", "south"])]:
        os.chown(path, 65534, 65533)
        path.chmod(0o640)
        cluster.run_command(*command)
        status = path.stat()
        assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (65534, 65533, 0o640)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
def test_root_cannot_write_to_the_data_directory_of_another_user(
        cluster: LocalCluster, tmp_path: Path) -> None:
    cluster.run_command("ledger", "backup", "north", tmp_path / "backup")
    data_directory = tmp_path / "data"
    data_directory.mkdir()
    (data_directory / "brain_id").write_text("0")
    os.chown(data_directory / "brain_id", 65534, 65534)
    for command in (["bootstrap"], ["ledger", "restore", "north", tmp_path / "backup"]):
        result = cluster.run_command(*command, "--id", 0, "--data-directory", data_directory,
                                     expected_status=1)
        assert "runs as user id 65534" in result.stderr
    assert [path.name for path in data_directory.iterdir()] == ["brain_id"]
