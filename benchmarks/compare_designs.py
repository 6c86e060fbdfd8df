#!/usr/bin/python3
"""Compares fleetbrain with fleetsim's model of a conventional design, in virtual time.

scenarios: the stampede, 80% load, pause and peak scenarios, as a Markdown table.
settings:  the conventional design on the peak scenario with other settings.
plot:      load from 50% to 300%, as a table and as docs/images/load_comparison.svg.
"""

import argparse
import itertools
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from run_scenarios import DEFAULT_FLEETSIM, run_scenario, scale_robot_counts
from sweep_plot import create_figure, draw_samples, format_range, save_figure

REPOSITORY = Path(__file__).resolve().parent.parent
DESIGN_OPTIONS: dict[str, list[str]] = {
    "fleetbrain": [],
    "conventional": ["--conventional"],
    "conventional, set for overload": [
        "--conventional", "--replace-queued", "--resync-slots=0", "--lease-timeout-ms=800"],
}
SCENARIO_NAMES = ["access_point_reboot", "fleet", "paused_brain", "peak_800", "peak_500"]
LOAD_PERCENTS = [50, 60, 70, 80, 90, 100, 125, 150, 200, 250, 300]
KEYS = ["avoidable_fallback_ppm", "late_chunk_fraction", "latency_p99_ms", "plan_age_p99_ms",
        "chunk_rate_hz", "recovery_max_ms", "bystander_p99_ratio", "violation_count"]
PLOT_LABELS = {
    "avoidable_fallback_ppm": "Avoidable fallback (ticks per million)",
    "latency_p99_ms": "Chunk latency, p99 (ms)",
    "late_chunk_fraction": "Chunks that arrive late (fraction)",
}

# The two labels of a table row, and the scenario text and fleetsim options that produce it.
Label = tuple[str, str]
Runs = dict[Label, tuple[str, list[str]]]
# The reports of each row, by seed.
Reports = dict[Label, list[dict[str, Any]]]


def read_scenario(name: str) -> str:
    return (REPOSITORY / "scenarios" / f"{name}.toml").read_text(encoding="utf-8")


def list_scenario_runs() -> Runs:
    return {(name, design): (read_scenario(name), options)
            for name in SCENARIO_NAMES for design, options in DESIGN_OPTIONS.items()}


def list_settings_runs() -> Runs:
    variants = [f"--start-delay-ms {delay} --lease-timeout-ms {timeout}"
                for delay, timeout in itertools.product([100, 150, 200, 300], [300, 400, 800])]
    variants += ["--lease-timeout-ms 15000", "--resync-slots 0", "--resync-slots 16"]
    return {("peak_800", variant): (read_scenario("peak_800"), ["--conventional", *variant.split()])
            for variant in variants}


def list_load_runs() -> Runs:
    text = (REPOSITORY / "benchmarks/load_sweep.toml").read_text(encoding="utf-8")
    return {(f"{percent}%", design): (scale_robot_counts(text, percent / 100), options)
            for percent in LOAD_PERCENTS for design, options in DESIGN_OPTIONS.items()}


def execute_runs(runs: Runs, arguments: argparse.Namespace) -> Reports:
    """Prints each row with the range of every key over the seeds."""
    reports: Reports = {}
    print("| scenario | design | " + " | ".join(KEYS) + " |\n" + "|---" * (len(KEYS) + 2) + "|")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {label: [executor.submit(run_scenario, arguments.fleetsim, text,
                                           ["--virtual", "--threads=1", f"--seed={seed}", *options],
                                           expected_statuses=(0, 1, 3))
                           for seed in arguments.seeds.split(",")]
                   for label, (text, options) in runs.items()}
        for label, seed_futures in futures.items():
            reports[label] = [future.result() for future in seed_futures]
            if any(report["exit_status"] not in (0, 1, 3) for report in reports[label]):
                executor.shutdown(cancel_futures=True)
                sys.exit(f"error: the run of {label} failed")
            cells = [format_range([report.get(key) for report in reports[label]]) for key in KEYS]
            print("| " + " | ".join([*label, *cells]) + " |", flush=True)
    return reports


def draw_plot(reports: Reports, output_path: Path) -> None:
    plot = create_figure()
    styles = [("#0b62c4", "o-"), ("#d1495b", "s-"), ("#e39b2d", "^--")]
    for axes, (key, title) in zip(plot.subplots(1, len(PLOT_LABELS)), PLOT_LABELS.items()):
        for design, style in zip(DESIGN_OPTIONS, styles):
            samples = [[report[key] for report in reports[f"{percent}%", design]]
                       for percent in LOAD_PERCENTS]
            draw_samples(axes, LOAD_PERCENTS, samples, design, style)
        if key == "avoidable_fallback_ppm":
            axes.set_yscale("symlog", linthresh=1)
        axes.set(title=title, xlabel="Load (% of the pool's capacity at 10 Hz)", ylim=(0, None))
    plot.axes[0].legend(loc="lower right", fontsize="small")
    save_figure(plot, output_path)


def main() -> None:
    list_functions = {"scenarios": list_scenario_runs, "settings": list_settings_runs,
                      "plot": list_load_runs}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("comparison", choices=list_functions)
    parser.add_argument("--seeds", default="1,2,3", help="comma-separated seeds (default: 1,2,3)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--fleetsim", type=Path, default=DEFAULT_FLEETSIM)
    parser.add_argument("--output", type=Path,
                        default=REPOSITORY / "docs/images/load_comparison.svg",
                        help="the plot's file; drawing it needs benchmarks/packages.txt")
    arguments = parser.parse_args()
    reports = execute_runs(list_functions[arguments.comparison](), arguments)
    if arguments.comparison == "plot":
        draw_plot(reports, arguments.output)


if __name__ == "__main__":
    main()
