#!/usr/bin/env python3
"""Writes scenarios of one random access point near its minimum demand, for run_scenarios.py.

Each has a 3 s outage, 30% loss or lower rate, and 8 s after it.
"""

import argparse
import random
from pathlib import Path

ACTIVE_FRACTION = 0.27
PHY_BITS_PER_S = (36e6, 72e6, 108e6)  # By MCS.


def generate_scenario(seed: int) -> str:
    """Returns a scenario at 75-100% of the demand that P4 allows
    (docs/reference/history_format.md)."""
    generator = random.Random(seed)
    is_cell = generator.random() < 0.55
    load = generator.uniform(0.75, 1)
    horizon_ms = generator.choice((600, 800, 1000, 1500))
    min_rate_hz = generator.choice((2.5, 4, 5))
    rate_hz = (ACTIVE_FRACTION * min_rate_hz +
               (1 - ACTIVE_FRACTION) * min(min_rate_hz, 2000 / horizon_ms))
    min_bytes = generator.choice((256, 256, 600, 1200, 2400, 4000, 12000, 30000))
    exchange_bits = 8 * (1.15 * min_bytes + 1000)
    if is_cell:
        mcs = generator.randrange(len(PHY_BITS_PER_S))
        robot_count = int(load / rate_hz / (500e-6 + 2 * exchange_bits / PHY_BITS_PER_S[mcs]))
        link = f'model = "contention"\nmcs = {mcs}'
        lower_rate = "mcs = 0"
    else:
        robot_count = generator.choice((6, 12, 25, 50, 100, 200))
        mbit_s = 1.1 * robot_count * rate_hz * exchange_bits / load / 1e6
        link = (f"access_point_mbit_s = {mbit_s:.3f}\n"
                f"queue_ms = {generator.choice((20, 100, 300, 1000))}")
        lower_rate = f"access_point_mbit_s = {mbit_s / 2:.3f}"
    fault = generator.choice(
        ('"ap_outage"', '"wifi_degrade"\nloss = 0.3', f'"wifi_degrade"\n{lower_rate}'))
    return f"""name = "access_point_{seed}"
seed = {seed}
duration_s = 13
drain_s = 5
brains = {{count = {5 + robot_count // 25}, replicas = 3}}

[control]
horizon_ms = {horizon_ms}
min_rate_hz = {min_rate_hz}
observation_bytes = {min_bytes * generator.choice((1, 1, 2, 4))}
min_observation_bytes = {min_bytes}

[wifi]
{link}

[[sites]]
name = "north"
robots = {robot_count}
robots_per_access_point = {robot_count}

[[faults]]
at_s = 2
site = "north"
access_point = 0
duration_s = 3
kind = {fault}
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=100)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
        (arguments.output_directory / f"{seed:03}.toml").write_text(generate_scenario(seed),
                                                                    encoding="utf-8")


if __name__ == "__main__":
    main()
