#!/usr/bin/env python3
"""Draws small feasible deployments from seeds, and runs each with fleetsim in virtual time.

Prints a line "NAME failed: REASON", and exits 1, for each run that violates a promise or cannot be
made, and if fewer than 99% of the runs meet their limits.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from deployment import render_scenario
from generator import draw_deployment

DEFAULT_FLEETSIM = Path(__file__).resolve().parents[2] / "build/release/bin/fleetsim"
MIN_PASS_FRACTION = 0.99
RUN_TIMEOUT_S = 1800


@dataclass
class RunResult:
    scenario_text: str
    error: str = ""  # The first violation, or why the run could not be made.
    missed_limits: list[str] = field(default_factory=list)


def run_seed(fleetsim: Path, seed: int) -> RunResult:
    text = render_scenario(draw_deployment(seed))
    with tempfile.TemporaryDirectory(prefix="workload-sweep-") as directory:
        scenario_path, report_path = Path(directory, "input.toml"), Path(directory, "report.json")
        scenario_path.write_text(text, encoding="utf-8")
        try:
            process = subprocess.run(
                [fleetsim, "run", scenario_path, "--output", directory, "--virtual", "--threads=1"],
                capture_output=True, text=True, timeout=RUN_TIMEOUT_S, check=False)
        except (OSError, subprocess.TimeoutExpired) as error:
            return RunResult(text, str(error))
        if not report_path.exists():
            return RunResult(text, f"exit status {process.returncode}: {process.stderr.strip()}")
        report = json.loads(report_path.read_bytes())
    errors = ["{promise} at {time_s:.1f} s: {message}".format(**violation)
              for violation in report["violations"]] + report["errors"]
    return RunResult(text, errors[0] if errors else "", report["missed_limits"])


def parse_seed_range(text: str) -> range:
    match = re.fullmatch(r"(\d+)(?:-(\d+))?", text)
    if not match or int(match[1]) > int(match[2] or match[1]):
        raise argparse.ArgumentTypeError(f"expected A or A-B with A <= B, got {text!r}")
    return range(int(match[1]), int(match[2] or match[1]) + 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=parse_seed_range, default="1-100", metavar="A-B")
    parser.add_argument("--jobs", type=int, default=1, metavar="N")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="receives the failing scenarios")
    parser.add_argument("--fleetsim", type=Path, default=DEFAULT_FLEETSIM)
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs={arguments.jobs} must be at least 1")
    seeds, fleetsim = arguments.seeds, arguments.fleetsim.resolve()
    miss_counts: Counter[str] = Counter()
    pass_count = error_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for seed, result in zip(seeds, executor.map(lambda seed: run_seed(fleetsim, seed), seeds)):
            if result.error:
                error_count += 1
                print(f"seed {seed} failed: {result.error}", flush=True)
            if result.missed_limits:
                miss_counts.update(text.split()[0] for text in result.missed_limits)
                print(f"seed {seed}: {'; '.join(result.missed_limits)}", flush=True)
            if not result.error and not result.missed_limits:
                pass_count += 1
            elif arguments.keep:
                arguments.keep.mkdir(parents=True, exist_ok=True)
                (arguments.keep / f"seed_{seed}.toml").write_text(result.scenario_text, "utf-8")
    has_too_few_passes = pass_count < MIN_PASS_FRACTION * len(seeds)
    if has_too_few_passes:
        print(f"pass_fraction failed: {pass_count / len(seeds):.3f} is below {MIN_PASS_FRACTION}")
    print(f"{pass_count} of {len(seeds)} seeds pass; {error_count} violations or errors; "
          f"missed limits: {dict(miss_counts.most_common())}")
    return int(error_count > 0 or has_too_few_passes)


if __name__ == "__main__":
    sys.exit(main())
