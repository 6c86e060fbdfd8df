"""Measures what the physics arm costs between two picks, under each `[policy] idle` setting."""

import re
import sys
import urllib.request

import numpy as np

from arm_model import Array
from cluster import Cluster, PolicyOptions
from measure_motion import start_cell
from run_picks import run_pick

INFERENCE_TIME_S = 0.075
SETTLING_TIME_S = 8
IDLE_TIME_S = 30


def sum_metric(cluster: Cluster, name: str) -> float:
    total = 0.0
    for url in cluster.api_urls:
        request = urllib.request.Request(f"{url}/metrics",
                                         headers={"Authorization": f"Bearer {cluster.token}"})
        with urllib.request.urlopen(request, timeout=5) as response:
            (value,) = re.findall(rf"(?m)^{name} (\S+)$", response.read().decode())
        total += float(value)
    return total


def read_counters(cluster: Cluster) -> Array:
    return np.array([*(sum_metric(cluster, f"fleetbrain_{name}_total")
                       for name in ("chunks", "held_chunks", "batches")),
                     cluster.read_uplink_bytes() / 1000])


def measure_setting(idle: str) -> list[str]:
    """Prints a row of the table, and returns the violations of the picks."""
    policy = PolicyOptions(inference_time_s=INFERENCE_TIME_S, idle=idle)
    with start_cell(policy) as (cell, cluster):
        violations = run_pick(cell, cluster, 0, "none")
        cell.run_for(SETTLING_TIME_S)
        start_counters = read_counters(cluster)
        cell.image_monitor.fallback_flags.clear()
        cell.run_for(IDLE_TIME_S)
        fallback_fraction = np.mean(cell.image_monitor.fallback_flags)
        counts = " | ".join(f"{count:.0f}" for count in read_counters(cluster) - start_counters)
        start_time_s = cell.simulation.get_time()
        violations += run_pick(cell, cluster, 1, "none")
        print(f"| {idle} | {counts} | {fallback_fraction:.1%} "
              f"| {cell.simulation.get_time() - start_time_s:.2f} |", flush=True)
    return violations


def main() -> None:
    print(f"In {IDLE_TIME_S} s without a task:\n| idle | Chunks | Held chunks | Model calls "
          "| Uplink kB | Fallback | Next pick, s |\n" + "|---" * 7 + "|")
    sys.exit("; ".join(measure_setting("run") + measure_setting("hold")) or 0)


if __name__ == "__main__":
    main()
