#!/usr/bin/python3
"""Prints a scenario with random, overlapping faults of every kind, for long real-time runs."""

import argparse
import json
import random
from collections.abc import Callable
from typing import Any

Fault = dict[str, Any]

SITES = {"north": 400, "south": 200}
ROBOTS_PER_ACCESS_POINT = 100
# Recovery after the last fault is part of the measured time.
QUIET_END_S = 20


def draw_duration(generator: random.Random) -> float:
    return round(generator.uniform(0.2, 6), 2)


def draw_ledger_fault(generator: random.Random) -> Fault:
    """These never overlap each other, so at most a minority of a site's disks is ever lost."""
    site = generator.choice(list(SITES))
    minority = generator.choice([f"leader:{site}", f"followers:{site}:2", "random:2"])
    target = generator.choice([minority, minority, f"replicas:{site}", "rack:1"])
    duration_s = draw_duration(generator)
    faults: list[Fault] = [
        {"kind": "brain_kill", "target": target, "restart_after_s": duration_s},
        {"kind": "brain_kill", "target": minority, "restart_after_s": duration_s, "disk": "stale"},
        {"kind": "brain_kill", "target": minority, "restart_after_s": duration_s, "disk": "empty"},
        {"kind": "brain_drain", "target": minority, "restart_after_s": duration_s + 3},
        {"kind": "brain_pause", "target": target, "duration_s": duration_s},
        {"kind": "brain_zombie", "target": minority, "duration_s": duration_s},
        {"kind": "partition", "target": target, "duration_s": duration_s,
         "peers": generator.choice(["brains", "robots", "all"]),
         "one_way": generator.random() < 0.4},
    ]
    return generator.choice(faults)


def draw_pool_fault(generator: random.Random) -> Fault:
    duration_s = draw_duration(generator)
    faults: list[Fault] = [
        {"kind": "brain_pause", "target": "random:1", "duration_s": duration_s},
        {"kind": "brain_slow", "target": "random:1", "duration_s": duration_s,
         "factor": generator.choice([2, 5, 50])},
        {"kind": "clock_jump", "target": generator.choice(["random:3", "robots:south"]),
         "offset_ms": generator.randint(-3_600_000, 3_600_000)},
    ]
    return generator.choice(faults)


def draw_site_fault(generator: random.Random) -> Fault:
    site = generator.choice(list(SITES))
    link = {"site": site, "duration_s": draw_duration(generator),
            "access_point": generator.randrange(SITES[site] // ROBOTS_PER_ACCESS_POINT)}
    faults: list[Fault] = [
        {"kind": "ap_outage", **link},
        {"kind": "wifi_degrade", **link, "loss": 0.1, "jitter_ms": 15, "duplicate": 0.1},
        {"kind": "robot_restart", "site": site, "count": generator.randint(1, 30),
         "duration_s": draw_duration(generator),
         "disk": generator.choice(["keep", "stale", "empty"])},
        {"kind": "task_burst", "site": site, "count": generator.randint(10, 300)},
    ]
    return generator.choice(faults)


def draw_sequence(generator: random.Random, draw_fault: Callable[[random.Random], Fault],
                  end_s: float) -> list[Fault]:
    """Returns faults that each begin a few seconds after the previous one has ended."""
    faults = []
    time_s = 0.0
    while (time_s := time_s + generator.uniform(4, 8)) < end_s:
        fault = {"at_s": round(time_s, 2), **draw_fault(generator)}
        faults.append(fault)
        time_s += fault.get("duration_s", fault.get("restart_after_s", 0))
    return faults


def format_table(header: str, values: dict[str, Any]) -> str:
    return "\n".join([header, *(f"{key} = {json.dumps(value)}" for key, value in values.items())])


def generate_scenario(seed: int, duration_s: float) -> str:
    generator = random.Random(seed)
    faults: list[Fault] = [
        {"at_s": duration_s / 2, "kind": "robot_join", "site": "south", "count": 30}]
    for draw_fault in (draw_ledger_fault, draw_pool_fault, draw_site_fault):
        faults += draw_sequence(generator, draw_fault, duration_s - QUIET_END_S)
    tables = [
        format_table("# Written by benchmarks/generate_soak.py.",
                     {"name": "soak", "seed": seed, "duration_s": duration_s, "drain_s": 30}),
        format_table("[brains]", {"count": 30}),
        format_table("[wifi]", {"duplicate": 0.01}),
        format_table("[tasks]", {"per_robot_hour": 400, "pinned_fraction": 0.05,
                                 "resubmit_fraction": 0.2, "failure_fraction": 0.05}),
        *(format_table("[[sites]]", {"name": name, "robots": robot_count,
                                     "robots_per_access_point": ROBOTS_PER_ACCESS_POINT})
          for name, robot_count in SITES.items()),
        *(format_table("[[faults]]", fault)
          for fault in sorted(faults, key=lambda fault: float(fault["at_s"]))),
        format_table("[expect]", {"min_task_completion_fraction": 0.96}),
    ]
    return "\n\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=1260)
    arguments = parser.parse_args()
    print(generate_scenario(arguments.seed, arguments.duration_s))


if __name__ == "__main__":
    main()
