"""`fleetsim run` with real processes: faults, several machines, and cleanup."""

import json
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import pytest

from fleet_run import read_report
from local_cluster import (BINARY_DIRECTORY, TIMEOUT_S, choose_base_port, run_fleetbrain,
                           start_process, wait_until)

FLEETSIM = BINARY_DIRECTORY / "fleetsim"
RUN_TIMEOUT_S = 300
TINY_SCENARIO = """
duration_s = {duration_s}
warmup_s = 0.5
drain_s = 60
[brains]
count = 3
racks = 3
[tasks]
per_robot_hour = 900
pick_duration_s = 1.5
[[sites]]
name = "north"
robots = 6
"""


class Runs:
    """Starts `fleetsim run` processes, each with an output directory and a log under its name."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def write_scenario(self, duration_s: float, faults: str = "") -> Path:
        path = self.directory / "scenario.toml"
        path.write_text(TINY_SCENARIO.format(duration_s=duration_s) + faults)
        return path

    def start_run(self, name: str, scenario_path: Path, *options: object) -> None:
        self.processes[name] = start_process(
            [FLEETSIM, "run", scenario_path, "--output", self.directory / name, "--progress",
             *options], self.directory / f"{name}.log")

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def wait_for_line(self, name: str, text: str) -> None:
        wait_until(lambda: text in self.read_log(name) or self.processes[name].poll() is not None,
                   RUN_TIMEOUT_S)
        assert text in self.read_log(name)

    def expect_exit(self, name: str, expected_status: int = 0) -> None:
        assert self.processes[name].wait(RUN_TIMEOUT_S) == expected_status, self.read_log(name)

    def list_children(self, name: str) -> list[int]:
        process_id = self.processes[name].pid
        text = Path(f"/proc/{process_id}/task/{process_id}/children").read_text()
        return [int(word) for word in text.split()]


@pytest.fixture
def runs(tmp_path: Path) -> Iterator[Runs]:
    runs = Runs(tmp_path)
    yield runs
    for process in runs.processes.values():
        process.kill()
        process.wait(TIMEOUT_S)


def export_events(event_type: str, *directories: Path) -> list[Any]:
    output = subprocess.run([FLEETSIM, "export", *directories], capture_output=True, check=True)
    events = (json.loads(line) for line in output.stdout.splitlines())
    return [event for event in events if event["type"] == event_type]


def is_running(process_id: int) -> bool:
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_every_fault_kind_is_applied_and_breaks_no_promise(runs: Runs) -> None:
    runs.start_run("run", Path(__file__).with_name("every_fault.toml"))
    runs.expect_exit("run")
    directory = runs.directory / "run"
    report = read_report(directory)
    assert report["picks_saved"] >= 40
    assert report["robot_count"] == 28
    assert report["link_fallback_ppm"] > 0
    assert report["fenced_chunk_count"] > 0
    assert report["brain_cpu_us_per_chunk"] > 0 and report["brain_rss_max_mib"] > 1
    assert len(export_events("power_on", directory)) == 24 + 4 + 2 + 2
    starts = {event["fault"]: event for event in export_events("fault_start", directory)}
    assert len(starts) == 17

    def read_brain_log(brain: int) -> list[Any]:
        text = (directory / f"fleetsim-logs/brain-{brain}.log").read_text()
        return [json.loads(line) for line in text.splitlines()]

    for brain in starts[16]["brains"]:
        last_time = datetime.fromisoformat(read_brain_log(brain)[-1]["time"])
        assert last_time.timestamp() > time.time() + 9 * 86400
    assert any("reload" in entry["event"] for entry in read_brain_log(3))


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_run(runs: Runs, signal_number: signal.Signals) -> None:
    pause = '[[faults]]\nat_s = 0\nkind = "brain_pause"\ntarget = "brain:0"\nduration_s = 500'
    runs.start_run("run", runs.write_scenario(600, pause))
    runs.wait_for_line("run", "fault begins")
    children = runs.list_children("run")
    assert len(children) == 4
    runs.processes["run"].send_signal(signal_number)
    runs.expect_exit("run", 2 if signal_number == signal.SIGINT else -signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, children)))


def test_keep_running_prints_commands_that_work(runs: Runs) -> None:
    runs.start_run("run", runs.write_scenario(0.5), "--keep-running")
    runs.wait_for_line("run", " status\n")
    commands = runs.read_log("run").partition("In another terminal:")[2]
    result = subprocess.run(["bash", "-e"], input=commands, capture_output=True, text=True,
                            check=True, timeout=RUN_TIMEOUT_S)
    assert '"state":"picked"' in result.stdout
    runs.processes["run"].send_signal(signal.SIGINT)
    runs.expect_exit("run")


def prepare_machines(runs: Runs, count: int) -> list[str]:
    """Creates the secrets, and returns one loopback host for each machine."""
    generator = random.SystemRandom()
    network = f"127.{generator.randint(2, 254)}.{generator.randint(2, 254)}"
    run_fleetbrain("init", runs.directory / "cluster", "--hosts", f"{network}.1", "--replicas", 1)
    return [f"{network}.{index + 1}:{choose_base_port()}" for index in range(count)]


def test_further_brains_serve_arms_across_machines_and_zone_faults(runs: Runs) -> None:
    hosts = prepare_machines(runs, 2)
    for index, host in enumerate(hosts):
        runs.start_run(f"machine{index}", Path(__file__).with_name("zone_faults.toml"), "--host",
                       host, "--brain-hosts", ",".join(hosts), "--robot-hosts", hosts[0],
                       "--secrets", runs.directory / "cluster/secrets")
    for name in runs.processes:
        runs.expect_exit(name)
    directories = [runs.directory / name for name in runs.processes]
    subprocess.run([FLEETSIM, "check", *directories], check=True)
    assert [event["brain"] for event in export_events("brain_start", *directories)] == [4, 5]
    assert len(export_events("brain_exit", *directories)) == 2
    replies = [event for event in export_events("reply", *directories) if event["brain"] > 3]
    assert any(event["is_chunk"] for event in replies)
    outage_start, outage_end = (
        next(event["time_ns"] for event in export_events(name, *directories) if event["fault"] == 4)
        for name in ("fault_start", "fault_end"))
    assert not any(outage_start + 1e9 < event["time_ns"] < outage_end for event in replies)
    assert "| End of a further brain's warm-up" in (directories[0] / "time_budget.md").read_text()


@pytest.mark.parametrize("control", ["", '[control]\ncodec = "video"\n'], ids=["jpeg", "video"])
def test_several_machines_record_an_external_kill_and_merge(runs: Runs, control: str) -> None:
    hosts = prepare_machines(runs, 4)
    scenario_path = runs.write_scenario(
        6, control +
        '[[faults]]\nat_s = 0\nkind = "brain_kill"\ntarget = "rack:1"\nexternal = true')

    def start_machine(index: int, *options: str) -> None:
        runs.start_run(f"machine{index}", scenario_path, "--host", hosts[index], "--brain-hosts",
                       ",".join(hosts[:3]), "--robot-hosts", ",".join(hosts[2:][::-1]),
                       "--secrets", runs.directory / "cluster/secrets", *options)

    for index in range(4):
        start_machine(index)
    runs.wait_for_line("machine3", "1 s  measuring")
    runs.processes["machine1"].kill()
    runs.wait_for_line("machine3", "fault begins")
    start_machine(1, "--resume")
    for name in runs.processes:
        runs.expect_exit(name)
    directories = [runs.directory / name for name in runs.processes]
    subprocess.run([FLEETSIM, "check", *directories], check=True)
    assert read_report(directories[0])["picks_saved"] > 0
    assert [event["brains"] for event in export_events("fault_start", *directories)] == [[1]]


def test_fault_that_cannot_be_applied_exits_2(runs: Runs) -> None:
    kill = '[[faults]]\nat_s = {}\nkind = "brain_kill"\ntarget = "brain:0"\nrestart_after_s = 0.4\n'
    runs.start_run("run", runs.write_scenario(0.5, kill.format(0) + kill.format(0.2)))
    runs.expect_exit("run", 2)
    assert "faults[1] (brain_kill brain:0) could not be applied" in runs.read_log("run")
