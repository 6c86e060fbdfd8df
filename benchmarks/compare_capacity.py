#!/usr/bin/python3
"""Sweeps the number of arms for each given fleetsim, and writes a table and a plot.

accelerator: equal arms on one accelerator with jitter, against fallback and plan age.
fleet:       arms with tasks on 24 accelerators, against fallback and plan age.
link:        the load offered to one access point, against goodput and fallback.

Example: compare_capacity.py link old=/path/to/fleetsim new=build/release/bin/fleetsim
The scenarios use only keys of release 0.1.0, unless --set adds others.
"""

import argparse
import json
import os
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from run_scenarios import format_value, run_scenario
from sweep_plot import create_figure, draw_samples, format_range, save_figure

SCENARIO_DIRECTORY = Path(__file__).resolve().parent.parent / "scenarios"
KEY_TITLES = {
    "avoidable_fallback_ppm": "Avoidable fallback (ticks per million)",
    "plan_age_p99_ms": "Plan age of all arms, p99 (ms)",
    "active_plan_age_p99_ms": "Plan age of active arms, p99 (ms)",
    "chunk_rate_hz": "Chunks per arm and second",
    "link_goodput_percent": "Goodput (% of the link's rate)",
    "worst_robot_avoidable_ms": "Avoidable fallback of the worst arm (ms)",
}

Scenario = dict[str, Any]
Report = dict[str, Any]
# By the fleetsim's label, then in the order of the sweep's values, then by seed.
Reports = dict[str, list[list[Report]]]


@dataclass
class Sweep:
    scenario_name: str
    settings: list[str]
    axis_title: str
    values: list[int]
    keys: list[str]


SWEEPS = {
    "accelerator": Sweep(
        "timing/jittery_accelerator_44", [], "Arms per accelerator",
        [5, 10, 15, 20, 25, 30, 35, 40, 44, 46, 48, 50, 52, 56],
        ["avoidable_fallback_ppm", "plan_age_p99_ms", "chunk_rate_hz"]),
    "fleet": Sweep(
        "capacity/vla_fleet", ["brains.count = 6", "brains.replicas = 3"], "Arms per accelerator",
        [6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 28, 32],
        ["avoidable_fallback_ppm", "plan_age_p99_ms", "active_plan_age_p99_ms"]),
    "link": Sweep(
        "capacity/camera_300", ["duration_s = 20"], "Offered load (% of the link's rate)",
        [50, 70, 90, 100, 125, 150, 200, 300, 400, 500, 600],
        ["link_goodput_percent", "avoidable_fallback_ppm", "worst_robot_avoidable_ms"]),
}


def render_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {render_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(render_toml, value)) + "]"
    return json.dumps(value)


def load_scenario(sweep: Sweep, settings: list[str]) -> Scenario:
    """Returns the sweep's scenario with one frame size, and without faults and limits."""
    scenario = tomllib.loads((SCENARIO_DIRECTORY / f"{sweep.scenario_name}.toml").read_text())
    scenario.update(faults=[], expect={}, drain_s=0)
    scenario["control"].pop("min_observation_bytes", None)
    for setting in sweep.settings + settings:
        for key, value in tomllib.loads(setting).items():
            scenario[key] = {**scenario.get(key, {}), **value} if isinstance(value, dict) else value
    return scenario


def get_link_percent(scenario: Scenario, rate_hz: float, observation_bytes: float) -> float:
    """Returns the exchanges' share of the link's rate, less the background traffic. An exchange's
    size is fixed by formula, so that repair and retries cannot raise the goodput."""
    wifi = scenario["wifi"]
    available_mbit_s = wifi["access_point_mbit_s"] - wifi.get("background_mbit_s", 0)
    return float(100 * rate_hz * (1.15 * observation_bytes + 1000) * 8e-6 / available_mbit_s)


def get_arm_limit(scenario: Scenario) -> float:
    """Returns the most arms that one accelerator can keep on chunks: each chunk covers at most the
    horizon less its batch time."""
    policy = scenario["policy"]
    times_ms = policy.get("batch_times_ms") or {
        size: policy["batch_base_ms"] + policy["per_robot_ms"] * size
        for size in range(1, policy["max_batch"] + 1)}
    return float(max(
        min(int(size), policy["max_batch"]) * (scenario["control"]["horizon_ms"] / time_ms - 1)
        for size, time_ms in times_ms.items()))


def run_point(fleetsim: Path, scenario: Scenario, sweep: Sweep, value: int,
              options: list[str]) -> Report:
    control, brains = scenario["control"], scenario["brains"]
    if sweep is SWEEPS["link"]:
        robot_count = round(value / get_link_percent(scenario, control.get("rate_hz", 10),
                                                     control["observation_bytes"]))
    else:
        robot_count = value * brains["count"] * brains.get("workers", 1)
    site = {**scenario["sites"][0], "robots": robot_count, "robots_per_access_point": robot_count}
    text = "".join(f"{key} = {render_toml(item)}\n"
                   for key, item in {**scenario, "sites": [site]}.items())
    report = run_scenario(fleetsim, text, options, expected_statuses=(0, 3))
    if report["exit_status"] not in (0, 3):
        sys.exit(f"error: {fleetsim} failed with {robot_count} arms")
    if sweep is SWEEPS["link"]:
        report["link_goodput_percent"] = get_link_percent(
            scenario, robot_count * report["chunk_rate_hz"],
            report.get("observation_bytes_mean", control["observation_bytes"]))
    return report


def run_sweep(sweep: Sweep, scenario: Scenario, arguments: argparse.Namespace) -> Reports:
    """Prints each row with the range of every key over the seeds."""
    options = [] if arguments.real else ["--virtual", "--threads=1"]
    keys = [*sweep.keys, "violation_count"]
    print(f"| {sweep.axis_title} | fleetsim | {' | '.join(keys)} |\n{'|---' * (len(keys) + 2)}|")
    reports: Reports = {label: [] for label, _ in arguments.programs}
    with ThreadPoolExecutor(1 if arguments.real else arguments.jobs) as executor:
        rows = [(value, label, [executor.submit(run_point, path, scenario, sweep, value,
                                                [*options, f"--seed={seed}"])
                                for seed in arguments.seeds])
                for value in sweep.values for label, path in arguments.programs]
        for value, label, futures in rows:
            row = [future.result() for future in futures]
            reports[label].append(row)
            cells = [format_range([report.get(key) for report in row]) for key in keys]
            print(f"| {value} | {label} | {' | '.join(cells)} |", flush=True)
    return reports


def draw_plot(sweep: Sweep, scenario: Scenario, reports: Reports, output_path: Path) -> None:
    figure = create_figure()
    for axes, key in zip(figure.subplots(1, len(sweep.keys)), sweep.keys):
        for index, (label, rows) in enumerate(reports.items()):
            if key in rows[0][0]:
                samples = [[report[key] for report in row] for row in rows]
                draw_samples(axes, sweep.values, samples, label, (f"C{index}", "o-"))
        if sweep is not SWEEPS["link"]:
            limit = get_arm_limit(scenario)
            axes.axvline(limit, color="black", linestyle="--",
                         label=f"limit from the batch times: {format_value(limit)}")
        elif key == "link_goodput_percent":
            axes.plot([0, 100, max(sweep.values)], [0, 100, 100], "k--", label="the link's limit")
        if key == "avoidable_fallback_ppm":
            axes.set_yscale("symlog", linthresh=1)
        axes.set(title=KEY_TITLES[key], xlabel=sweep.axis_title, xlim=(0, None), ylim=(0, None))
    figure.axes[0].legend(fontsize="small")
    save_figure(figure, output_path)


def parse_program(text: str) -> tuple[str, Path]:
    label, _, path = text.partition("=")
    if not Path(path).is_file():
        raise argparse.ArgumentTypeError(f"expected LABEL=PATH of an existing file, got {text!r}")
    return label, Path(path).resolve()


def parse_integers(text: str) -> list[int]:
    return [int(item) for item in text.split(",")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sweep", choices=SWEEPS)
    parser.add_argument("programs", nargs="+", type=parse_program, metavar="LABEL=FLEETSIM")
    parser.add_argument("--set", action="append", default=[], dest="settings", metavar="KEY=VALUE",
                        help="overrides a key of the scenario, such as wifi.queue_ms=1000")
    parser.add_argument("--values", type=parse_integers, help="comma-separated points of the sweep")
    parser.add_argument("--seeds", type=parse_integers, default="1,2,3", help="default: 1,2,3")
    parser.add_argument("--real", action="store_true", help="real processes, one run at a time")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--output", type=Path,
                        help="the plot (default: out/SWEEP.svg); it needs benchmarks/packages.txt")
    arguments = parser.parse_args()
    sweep = SWEEPS[arguments.sweep]
    sweep.values = arguments.values or sweep.values
    scenario = load_scenario(sweep, arguments.settings)
    reports = run_sweep(sweep, scenario, arguments)
    draw_plot(sweep, scenario, reports, arguments.output or Path(f"out/{arguments.sweep}.svg"))


if __name__ == "__main__":
    main()
