"""Arms that share one 300 ms worker must follow their plans without a stop. No fault is injected.

CTL-9: "A slow policy lowers the rate and does not disturb the motion, while the horizon holds two
batches and two round trips". CTL-8: no chunk expires before the next starts. B7: robots do not
flap. A batch of up to 8 arms takes 300 ms +-3% on loopback, so two turnarounds take at most 620 ms
of the 800 ms horizon. Three independent clusters, each with one brain and four arms, run for 60 s,
because the fault is intermittent. Control input: one arm in each cluster, which needs no
invitations.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition
from control_support import (
    PLAN_SPEED,
    GantryArm,
    create_gantry_cluster,
    start_tick_thread,
    wait_for_chunks,
)

clusters = [create_gantry_cluster(1, 0.3) for _ in range(3)]
for cluster in clusters:
    cluster.start_brains()
arms = [
    GantryArm(cluster, robot_id)
    for cluster in clusters
    for robot_id in range(1 if IS_CONTROL else 4)
]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(8)
start_time = time.monotonic()
time.sleep(60)
durations_s = [duration for arm in arms for _, duration in arm.list_fallback_intervals(start_time)]
tick_gap_s = arms[0].get_longest_tick_gap_s(start_time)
require_condition(tick_gap_s < 0.1, f"the host delayed a tick by {tick_gap_s:.3f} s")
brain = clusters[0].call_api("GET", "/v1/brain")
finish_case(
    len(durations_s) <= 1,
    f"in 60 s, {len(arms)} arms entered the fallback {len(durations_s)} times (limit 1), for up to"
    f" {max(durations_s, default=0) * 1e3:.0f} ms; lowest speed"
    f" {min(tick[2] for arm in arms for tick in arm.get_ticks(start_time)):.2f} m/s of a planned"
    f" {PLAN_SPEED}; load={brain['load']:.2f}, shed_robots={brain['shed_robots']},"
    f" required_horizon_ms={brain['required_horizon_ms']}; longest tick gap"
    f" {tick_gap_s * 1e3:.0f} ms",
)
