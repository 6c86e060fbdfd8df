#!/usr/bin/env python3
"""Runs scenarios with several seeds, and prints chosen keys of every report as a Markdown table.

Lists the failed runs below it. Exits with the highest exit status of any run.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

DEFAULT_FLEETSIM = Path(__file__).resolve().parent.parent / "build/release/bin/fleetsim"
DEFAULT_KEYS = ("avoidable_fallback_ppm,latency_p99_ms,plan_age_p99_ms,late_chunk_fraction,"
                "chunk_rate_hz,owner_changes_per_robot")


def scale_robot_counts(scenario_text: str, factor: float) -> str:
    """Returns the scenario with every site's `robots` multiplied by `factor`."""
    return re.sub(r"(?m)^robots *= *(\d+)",
                  lambda match: f"robots = {round(int(match[1]) * factor)}", scenario_text)


def read_seed(path: Path) -> str:
    return str(tomllib.loads(path.read_text(encoding="utf-8-sig")).get("seed", 1))


def run_scenario(fleetsim: Path, scenario_text: str, options: list[str],
                 expected_statuses: tuple[int, ...] = (0, 1)) -> dict[str, Any]:
    """Returns the run's report, with the added key `exit_status`. Prints the end of the output
    after any other status than `expected_statuses`."""
    with tempfile.TemporaryDirectory(prefix="fleetsim-") as directory:
        scenario_path = Path(directory, "scenario.toml")
        scenario_path.write_text(scenario_text, encoding="utf-8")
        report_path = Path(directory, "output/report.json")
        process = subprocess.run(
            [fleetsim, "run", scenario_path, "--output", report_path.parent, *options],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        if process.returncode not in expected_statuses:
            print(process.stdout[-2000:], file=sys.stderr)
        report = json.loads(report_path.read_bytes()) if report_path.exists() else {}
        return {**report, "exit_status": process.returncode}


def format_value(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return "-" if value is None else str(value)


def describe_failure(report: dict[str, Any]) -> str:
    violations = report.get("violations", ())
    promises = sorted({violation["promise"] for violation in violations})
    # P5 covers both delays and lost tasks, so each kind of its violations is named.
    details = {re.sub(r"\d", "", violation["message"]):
               "P5 at {time_s:.3f} s: {message}".format(**violation)
               for violation in violations if violation["promise"] == "P5"}
    if report.get("tasks_lost"):
        details["tasks_lost"] = f"tasks_lost={report['tasks_lost']}"
    return (f"exit status {report['exit_status']} [{' '.join(promises)}] " +
            "; ".join([*details.values(), *report.get("errors", ()),
                       *report.get("missed_limits", ())]))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--virtual", action="store_true", help="run in virtual time")
    parser.add_argument("--seeds", help="comma-separated seeds (default: each file's own)")
    parser.add_argument("--keys", default=DEFAULT_KEYS, help="comma-separated report keys")
    parser.add_argument("--scale", type=float, default=1, help="factor on every site's robots")
    parser.add_argument("--jobs", type=int,
                        help="threads, shared by simultaneous runs; for --virtual only (default: "
                             "one run at a time, on all cores)")
    parser.add_argument("--fleetsim", type=Path, default=DEFAULT_FLEETSIM)
    arguments = parser.parse_args()
    if (arguments.jobs or 1) > 1 and not arguments.virtual:
        parser.error("--jobs above 1 needs --virtual: real-time runs would disturb each other")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    keys = ["exit_status", *arguments.keys.split(",")]
    runs = [(path, seed) for path in arguments.scenarios
            for seed in (arguments.seeds or read_seed(path)).split(",")]
    options = ["--virtual"] * arguments.virtual
    if arguments.jobs and arguments.virtual:
        options += ["--threads", str(max(1, round(arguments.jobs / len(runs))))]

    def execute_run(run: tuple[Path, str]) -> dict[str, Any]:
        text = scale_robot_counts(run[0].read_text(encoding="utf-8"), arguments.scale)
        return run_scenario(arguments.fleetsim, text, [*options, "--seed", run[1]])

    print("| scenario | seed | " + " | ".join(keys) + " |\n" + "|---" * (len(keys) + 2) + "|")
    worst_status = 0
    failures = []
    with ThreadPoolExecutor(arguments.jobs or 1) as executor:
        for (path, seed), report in zip(runs, executor.map(execute_run, runs)):
            cells = [path.stem, seed, *(format_value(report.get(key)) for key in keys)]
            print("| " + " | ".join(cells) + " |", flush=True)
            worst_status = max(worst_status, abs(report["exit_status"]))
            if report["exit_status"]:
                failures.append(f"{path} seed {seed} failed: {describe_failure(report)}")
    print("", *failures, f"{len(failures)} of {len(runs)} runs failed", sep="\n")
    return worst_status


if __name__ == "__main__":
    sys.exit(main())
