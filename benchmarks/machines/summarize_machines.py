#!/usr/bin/env python3
"""Prints what machines did within a time window, from their files of sample_machine.py.

The columns are quantiles over the machines, so pass the brains' and the arms' files separately.
"""

import argparse
import json
import tomllib
from collections import defaultdict
from pathlib import Path


def compute_rates(samples: list[dict[str, float]]) -> dict[str, float]:
    """Returns each counter's increase per second, summed over the processes that have it."""
    rates: dict[str, float] = defaultdict(float)
    duration_s = samples[-1]["time_s"] - samples[0]["time_s"]
    previous_values: dict[str, float] = {}
    for sample in samples:
        for key, value in sample.items():
            # A counter falls when its process restarts.
            increase = max(0, value - previous_values.get(key, value))
            rates[key.partition("/")[0]] += increase / duration_s
        previous_values.update(sample)
    return rates


def describe_machine(samples: list[dict[str, float]], scenario_path: Path) -> dict[str, float]:
    rates = compute_rates(samples)
    product_cores = {f"Cores: {name}, {mode}": rates[f"{name}_{mode}_s"]
                     for name in ("fleetbrain", "fleetsim") for mode in ("user", "system")}
    busy_cores = sum(rates[f"cpu_{state}_s"]
                     for state in ("user", "nice", "system", "irq", "softirq"))
    row = {**product_cores,
           "Cores: other processes and the kernel": busy_cores - sum(product_cores.values()),
           "Cores: waiting for the disk": rates["cpu_iowait_s"],
           "Cores: stolen by the host": rates["cpu_steal_s"],
           "Cores: idle": rates["cpu_idle_s"],
           "Longest stall, ms": 1000 * max(sample["max_stall_s"] for sample in samples),
           "Network, in and out, Mbit/s": rates["network_bytes"] * 8 / 1e6,
           "Datagrams dropped by full sockets, 1/s": rates["dropped_datagrams"]}
    if rates["batches_total"] > 0:
        scenario = tomllib.loads(scenario_path.read_text())
        policy = scenario["policy"]
        brain_count = len({key for sample in samples for key in sample
                           if key.startswith("batches_total/")})
        model_chunk_rate = rates["chunks_total"] - rates["held_chunks_total"]
        model_ms_per_s = (rates["batches_total"] * policy["batch_base_ms"] +
                          model_chunk_rate * policy["per_robot_ms"])
        row["Workers in the model, %"] = (
            model_ms_per_s / 10 / brain_count / scenario["brains"]["workers"])
        row["Mean batch size"] = model_chunk_rate / rates["batches_total"]
        row["Ledger syncs, % of the time"] = 100 * rates["ledger_sync_seconds_total"]
        row["Brains' CPU time for a chunk, us"] = (
            1e6 * (rates["fleetbrain_user_s"] + rates["fleetbrain_system_s"]) /
            rates["chunks_total"])
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--scenario", type=Path, required=True,
                        help="history/scenario.toml, for the model's batch times")
    parser.add_argument("--start-time", type=float, required=True, help="a Unix time")
    parser.add_argument("--duration-s", type=float, required=True)
    options = parser.parse_args()

    columns = defaultdict(list)
    for path in options.paths:
        samples = [sample for sample in map(json.loads, path.read_text().splitlines())
                   if 0 <= sample["time_s"] - options.start_time <= options.duration_s]
        if len(samples) < 2:
            parser.error(f"path={path} has {len(samples)} samples in the window, expected 2")
        for name, value in describe_machine(samples, options.scenario).items():
            columns[name].append(value)
    print(f"| {len(options.paths)} machines | p50 | p90 | Highest |\n|---|---|---|---|")
    for name, values in columns.items():
        values.sort()
        if values[-1] > 0:
            cells = (values[len(values) // 2], values[len(values) * 9 // 10], values[-1])
            print(f"| {name} | " + " | ".join(f"{cell:.4g}" for cell in cells) + " |")


if __name__ == "__main__":
    main()
