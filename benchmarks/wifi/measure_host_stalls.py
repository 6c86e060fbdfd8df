#!/usr/bin/env python3
"""Measures the frame sizes of camera arms on an unlimited link while their hosts stall.

Stalls last 8-60 ms, log-uniformly, and arrive as a Poisson process from the power-on. Their target
is the robots' process, a brain's process, or the path: both directions are delayed, as by a
virtual switch without CPU time. Real processes get SIGSTOP and SIGCONT, and have no path stalls.
"""

import argparse
import json
import math
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

DEFAULT_FLEETSIM = Path(__file__).resolve().parents[2] / "build/release/bin/fleetsim"
ROBOT_COUNT = 60
BRAIN_COUNT = 3
DURATION_S = 35
SLOW_START_S = 10  # The warm-up of busy_fleet.toml. Earlier frames do not count.
SCENARIO = f"""
duration_s = {DURATION_S}
warmup_s = 0
drain_s = 0
[brains]
count = {BRAIN_COUNT}
replicas = 3
racks = 3
workers = 3
[policy]
batch_base_ms = 14.0
per_robot_ms = 10.0
idle = "hold"
[control]
observation_bytes = 20000
min_observation_bytes = 5000
[tasks]
per_robot_hour = 600
pinned_fraction = 0.02
[[sites]]
name = "north"
robots = {ROBOT_COUNT}
"""


def draw_stalls(rate_hz: float, generator: random.Random) -> Iterator[tuple[float, float]]:
    """Yields the start and the duration of each stall, in seconds."""
    end_s = 0.0
    while (start_s := end_s + generator.expovariate(rate_hz)) < DURATION_S - 1:
        duration_s = math.exp(generator.uniform(math.log(0.008), math.log(0.060)))
        end_s = start_s + duration_s
        yield start_s, duration_s


def format_fault(target: str, start_s: float, duration_s: float) -> str:
    keys = {
        "robots": f'kind = "robot_pause"\nsite = "north"\ncount = {ROBOT_COUNT}',
        "brains": f'kind = "brain_pause"\ntarget = "brains:0-{BRAIN_COUNT - 1}"',
        "path": 'kind = "wifi_degrade"\nsite = "north"\naccess_point = 0\n'
                f"base_delay_ms = {3 + 1000 * duration_s / 2:.3f}",
    }[target]
    return f"[[faults]]\nat_s = {start_s:.4f}\nduration_s = {duration_s:.4f}\n{keys}\n"


def find_child_ids(parent_id: int, subcommand: bytes) -> list[int]:
    child_ids = [int(word) for path in Path(f"/proc/{parent_id}/task").glob("*/children")
                 for word in path.read_text().split()]
    return [child_id for child_id in child_ids
            if subcommand in Path(f"/proc/{child_id}/cmdline").read_bytes().split(b"\0")]


def stall_children(process: subprocess.Popen[bytes], target: str,
                   stalls: Iterator[tuple[float, float]]) -> None:
    while process.poll() is None and not find_child_ids(process.pid, b"robot-host"):
        time.sleep(0.1)
    start_time = time.monotonic()
    for start_s, duration_s in stalls:
        time.sleep(max(start_time + start_s - time.monotonic(), 0))
        if process.poll() is not None:
            return
        child_ids = find_child_ids(process.pid, b"robot-host" if target == "robots" else b"brain")
        try:
            for child_id in child_ids:
                os.kill(child_id, signal.SIGSTOP)
            time.sleep(duration_s)
        finally:
            for child_id in child_ids:
                os.kill(child_id, signal.SIGCONT)


def read_frame_sizes(fleetsim: Path, output_directory: Path) -> list[int]:
    """Returns the sizes of the frames after the slow start. Only working arms send any."""
    lines = subprocess.check_output([fleetsim, "export", output_directory]).splitlines()
    events = [json.loads(line) for line in lines if b'"request"' in line or b'"phase"' in line]
    start_ns = next(event["time_ns"] for event in events if event.get("phase") == "warmup")
    return [event["observation_bytes"] for event in events
            if event.get("observation_bytes") and event["time_ns"] > start_ns + SLOW_START_S * 1e9]


def measure_run(arguments: argparse.Namespace, target: str, seed: int) -> str:
    stalls = draw_stalls(arguments.rate_hz, random.Random(seed))
    with tempfile.TemporaryDirectory(prefix="fleetsim-") as directory:
        scenario_path, output_directory = Path(directory, "scenario.toml"), Path(directory, "out")
        has_faults = arguments.virtual and target != "none"
        scenario_path.write_text(
            SCENARIO + "".join(format_fault(target, *stall) for stall in stalls if has_faults)
            if arguments.virtual else SCENARIO)
        with subprocess.Popen(
                [arguments.fleetsim, "run", scenario_path, "--output", output_directory, "--seed",
                 str(seed), *(["--virtual", "--threads", "1"] if arguments.virtual else [])],
                stdout=subprocess.DEVNULL) as process:
            if not arguments.virtual and target != "none":
                stall_children(process, target, stalls)
        report = json.loads((output_directory / "report.json").read_bytes())
        sizes = read_frame_sizes(arguments.fleetsim, output_directory)
    return (f"| {target} | {seed} | {statistics.quantiles(sizes, n=10)[0] / 1000:.1f} "
            f"| {statistics.mean(sizes) / 1000:.1f} | {report['late_tick_fraction']:.2%} "
            f"| {report['active_avoidable_fallback_ppm']:.0f} "
            f"| {report['owner_changes_per_robot']:.2f} | {report['violation_count']} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="+", choices=["none", "robots", "brains", "path"])
    parser.add_argument("--virtual", action="store_true", help="run in virtual time")
    parser.add_argument("--rate-hz", type=float, default=2, help="stalls a second")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--fleetsim", type=Path, default=DEFAULT_FLEETSIM)
    arguments = parser.parse_args()
    if "path" in arguments.targets and not arguments.virtual:
        parser.error("the target path needs --virtual")
    if arguments.rate_hz <= 0:
        parser.error(f"--rate-hz={arguments.rate_hz} must be above 0")
    print("| Stalls of | Seed | Frame p10, kB | Mean | Late ticks | Working arms' ppm "
          "| Owner changes per arm | Violations |\n" + "|---" * 8 + "|")
    for target in arguments.targets:
        for seed in arguments.seeds:
            print(measure_run(arguments, target, seed), flush=True)


if __name__ == "__main__":
    main()
