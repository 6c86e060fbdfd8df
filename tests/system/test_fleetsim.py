"""The commands, files and exit statuses of fleetsim."""

import json
import shutil
import subprocess
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

import pytest

from fleet_run import FleetRun, read_report
from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster

SCENARIO = """
duration_s = 4
warmup_s = 2
[brains]
count = 3
[tasks]
per_robot_hour = 900
pick_duration_s = 1
[[sites]]
name = "north"
robots = 12
[[faults]]
at_s = 1
kind = "brain_pause"
target = "leader:north"
duration_s = 1
"""


def run_fleetsim(*arguments):
    return subprocess.run([BINARY_DIRECTORY / "fleetsim", *arguments], capture_output=True,
                          text=True, check=False)


def run_scenario(directory, text, *options):
    directory.mkdir(exist_ok=True)
    (directory / "input.toml").write_text(text)
    return run_fleetsim("run", directory / "input.toml", "--output", directory, "--virtual",
                        *options)


@pytest.fixture
def run_directory(tmp_path) -> Path:
    process = run_scenario(tmp_path / "run", SCENARIO)
    assert process.returncode == 0, process.stdout + process.stderr
    return tmp_path / "run"


def test_check_reproduces_both_reports(run_directory, tmp_path):
    assert run_fleetsim("check", run_directory, "--output", tmp_path / "copy").returncode == 0
    for name in ("report.json", "report.html"):
        assert (tmp_path / "copy" / name).read_text() == (run_directory / name).read_text()


def test_seed_decides_the_history_and_a_rerun_replaces_it(run_directory):
    expected_hash = read_report(run_directory)["history_hash"]
    run_scenario(run_directory, SCENARIO, "--seed", "2")
    assert read_report(run_directory)["seed"] == 2
    assert read_report(run_directory)["history_hash"] != expected_hash
    run_scenario(run_directory, SCENARIO, "--seed", "1")
    assert read_report(run_directory)["history_hash"] == expected_hash


def test_export_agrees_with_the_report_and_its_reference(run_directory):
    header, *events = map(json.loads, run_fleetsim("export", run_directory).stdout.splitlines())
    assert header["version"] == 1
    steps = Counter(event["step"] for event in events if event["type"] == "pick")
    assert steps["place"] == read_report(run_directory)["picks_physical"] > 0
    reference = (SOURCE_DIRECTORY / "docs/reference/history_format.md").read_text()
    for name in {name for event in events for name in (event["type"], *event)}:
        assert f"`{name}`" in reference


def test_real_brains_decode_simulated_video_through_a_restart(tmp_path: Path) -> None:
    (tmp_path / "input.toml").write_text(
        'control = {codec = "video", observation_bytes = 8000}' + SCENARIO
        .replace("brain_pause", "brain_kill")
        .replace('north"\nduration_s', 'north"\nrestart_after_s'))
    process = run_fleetsim("run", tmp_path / "input.toml", "--output", tmp_path)
    assert process.returncode == 0, process.stdout + process.stderr
    _, *events = map(json.loads, run_fleetsim("export", tmp_path).stdout.splitlines())
    is_key_frame = Counter(event["reference_sequence"] == 0 for event in events
                           if event["type"] == "picture")
    assert 12 < is_key_frame[True] < is_key_frame[False]


def test_every_report_key_is_documented(run_directory):
    reference = (SOURCE_DIRECTORY / "docs/reference/scenarios.md").read_text()
    for key in read_report(run_directory):
        for prefix in ("chunk_boundary_", "handover_", "fallback_entry_"):
            key = key.removeprefix(prefix)
        assert f"`{key}`" in reference


def test_size_agrees_with_runs_at_and_below_its_result(tmp_path: Path) -> None:
    text = ("duration_s = 2\nwarmup_s = 3\ndrain_s = 0\nsites = [{name = 'a', robots = 100}]\n"
            "expect = {min_chunk_rate_hz = 9.5}\n[brains]\nreplicas = 1\nracks = 1\ncount = ")
    (tmp_path / "size.toml").write_text(text + "2")
    assert run_fleetsim("size", tmp_path / "size.toml", "--output", tmp_path).returncode == 0
    search = json.loads((tmp_path / "size.json").read_text())["brains"]
    assert run_scenario(tmp_path, text + str(search["result"])).returncode == 0
    assert run_scenario(tmp_path, text + str(search["result"] - 1)).returncode == 1
    markers = ElementTree.parse(tmp_path / "size.svg").findall(".//{*}circle")
    assert len(markers) == len(search["trials"])


def test_missed_limit_exits_1(tmp_path):
    process = run_scenario(tmp_path, SCENARIO + "[expect]\nmin_chunk_rate_hz = 11\n")
    assert process.returncode == 1
    assert "missed: chunk_rate_hz" in process.stdout


def test_unknown_key_exits_2_and_names_its_line(tmp_path):
    process = run_scenario(tmp_path, "seed = 1\nspeed = 2\n" + SCENARIO)
    assert process.returncode == 2
    assert "input.toml:2:" in process.stderr and "speed" in process.stderr


@pytest.mark.parametrize("arguments", [[], ["run"], ["check", "absent"], ["export", "absent"]])
def test_bad_arguments_exit_2(arguments):
    assert run_fleetsim(*arguments).returncode == 2


def test_violation_exits_3(run_directory):
    """Against a shorter horizon than the robots had, the recorded chunks run past their expiry."""
    path = run_directory / "history/scenario.toml"
    path.write_text(path.read_text().replace("horizon_ms = 800", "horizon_ms = 110"))
    process = run_fleetsim("check", run_directory)
    assert process.returncode == 3
    assert "violation: P1" in process.stdout


def test_check_merges_directories_of_one_scenario_only(run_directory, tmp_path):
    expected = read_report(run_directory)
    other = tmp_path / "other"
    (other / "history").mkdir(parents=True)
    shutil.copy(run_directory / "history/scenario.toml", other / "history")
    shutil.move(next((run_directory / "history").glob("*.events")), other / "history")
    assert run_fleetsim("check", run_directory, other).returncode == 0
    assert read_report(run_directory) == expected
    run_scenario(other, SCENARIO, "--seed", "2")
    assert "different scenarios" in run_fleetsim("check", run_directory, other).stderr


def test_other_clients_tasks_in_a_running_cluster_are_not_violations(cluster: LocalCluster) -> None:
    """The second run also finds the tasks and picks of the first."""
    for run_index in range(2):
        task_path = f"/v1/sites/north/tasks/fleetsim-order-{run_index}"
        response = cluster.send_request("POST", "/v1/sites/north/tasks",
                                        {"id": f"fleetsim-order-{run_index}"})
        assert response.status == 201
        with FleetRun(cluster, "north", robot_count=12, duration_s=1,
                      tasks_per_robot_hour=900) as run:
            report = run.wait_for_report()
        assert report["picks_saved"] == report["picks_physical"] <= report["tasks_accepted"]
        assert report["picks_saved"] > 0
        assert cluster.send_request("GET", task_path).parse_json()["state"] == "picked"
