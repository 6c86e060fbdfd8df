#!/usr/bin/env python3
"""Runs a scenario with real processes, and prints its brains' counters from the power-on.

Each row has the mean of the brains: arms and shed arms, active arms' rate, and then thousands a
second of the measured capacity, requests, chunks, refusals, probes and ledger requests.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from run_scenarios import DEFAULT_FLEETSIM, format_value, scale_robot_counts  # noqa: E402
from sample_brains import MetricsClient  # noqa: E402

COUNTERS = ["chunk_requests", "chunks", "go_local", "probes", "ledger_requests"]
REPORT_KEYS = ["violation_count", "avoidable_fallback_ppm", "chunk_rate_hz", "latency_p99_ms",
               "owner_changes_per_robot", "late_tick_fraction", "brain_cpu_us_per_chunk"]


def print_counters(config_path: Path, interval_s: float, row_count: int) -> None:
    config = tomllib.loads(config_path.read_text())
    client = MetricsClient(config_path.parent / config["server"]["secrets_directory"])

    def read_means() -> dict[str, float]:
        samples = [client.read_metrics(brain["api_address"]) for brain in config["brains"]]
        return {name.removeprefix("fleetbrain_"):
                sum(sample.get(name, 0) for sample in samples) / len(samples)
                for name in samples[0]}

    previous = read_means()
    while (first := read_means())["robots"] == 0:
        previous = first
        time.sleep(0.05)
    print("s arms shed hz capacity requests chunks refusals probes ledger cores")
    for _ in range(row_count):
        time.sleep(interval_s)
        current = read_means()
        rates = {name: (value - previous.get(name, 0)) / (current["time_s"] - previous["time_s"])
                 for name, value in current.items()}
        print(f"{current['time_s'] - first['time_s']:.1f} {current['robots']:.0f}",
              f"{current['shed_robots']:.0f} {current['rate_hertz']:.1f}",
              f"{current['capacity_hertz'] / 1000:.0f}",
              *(f"{rates[name + '_total'] / 1000:.0f}" for name in COUNTERS),
              f"{rates['process_cpu_seconds_total']:.1f}")
        previous = current


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--scale", type=float, default=1, help="factor on every site's robots")
    parser.add_argument("--interval-s", type=float, default=1)
    parser.add_argument("--rows", type=int, default=10)
    parser.add_argument("--fleetsim", type=Path, default=DEFAULT_FLEETSIM)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="fleetsim-") as directory:
        scenario_path = Path(directory, "scenario.toml")
        text = arguments.scenario.read_text()
        scenario_path.write_text(scale_robot_counts(text, arguments.scale))
        config_path = Path(directory, "output/fleetsim-cluster/fleetbrain.toml")
        with subprocess.Popen([arguments.fleetsim, "run", scenario_path, "--output",
                               Path(directory, "output")], stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                try:
                    print_counters(config_path, arguments.interval_s, arguments.rows)
                    break
                except OSError:  # The brains have not started yet.
                    time.sleep(0.05)
        report = json.loads(Path(directory, "output/report.json").read_bytes())
    print(*(f"{key}={format_value(report.get(key))}" for key in REPORT_KEYS))
    for violation in report["violations"][:1]:
        print(violation["promise"], violation["time_s"], violation["message"])


if __name__ == "__main__":
    main()
