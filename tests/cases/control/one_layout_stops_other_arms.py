"""One arm whose tensor has another shape must not make the other arms of its brain stop again and
again.

P8: one robot does not take service from the others. CTL-8: "No rate falls so far that a chunk
expires before the next starts"; a brain sheds a stable subset instead. B5 and B7: an overloaded
brain tells robots to go local, and they do not flap. Five moving arms share one worker whose batch
takes 200 ms, and have no fallback. A sixth arm joins, whose camera has another resolution. Any
subset may be told to go local, but at least four of the first five must run without a stop. Control
input: the sixth arm has the same resolution.
"""

import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from control_support import (
    PLAN_SPEED,
    GantryArm,
    create_gantry_cluster,
    start_tick_thread,
    wait_for_chunks,
)

cluster = create_gantry_cluster(1, "0.2 + 0.002 * len(batch)")
cluster.start_brains()
cluster.enroll_robot(5)
arms = [
    GantryArm(cluster, robot_id, tensors={"wrist": np.zeros((8, 8, 3), np.uint8)})
    for robot_id in range(5)
]
first_arms = list(arms)
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(4)
start_time = time.monotonic()
time.sleep(5)
require_condition(
    not any(arm.list_fallback_intervals(start_time) for arm in arms),
    "five arms already have fallback",
)

arms.append(
    GantryArm(cluster, 5, tensors={"wrist": np.zeros((8 if IS_CONTROL else 6, 8, 3), np.uint8)})
)
time.sleep(4)
start_time = time.monotonic()
time.sleep(20)
stop_counts = [len(arm.list_fallback_intervals(start_time)) for arm in first_arms]
fallback_fraction = np.mean([arm.get_fallback_fraction(start_time) for arm in first_arms])
mean_speed = np.mean([tick[2] for arm in first_arms for tick in arm.get_ticks(start_time)])
brain = cluster.call_api("GET", "/v1/brain")
finish_case(
    stop_counts.count(0) >= 4,
    f"in 20 s the first five arms entered the fallback {stop_counts} times, spent"
    f" {fallback_fraction:.0%} of the ticks there, and moved at {mean_speed / PLAN_SPEED:.0%} of"
    f" the planned speed; the brain reports load={brain['load']:.2f},"
    f" shed_robots={brain['shed_robots']}, rate_hz={brain['rate_hz']:.1f},"
    f" required_horizon_ms={brain['required_horizon_ms']}",
)
