"""An overloaded brain must shed arms, and not lower their rate until each chunk ends before the
next one starts.

CTL-8: "No rate falls so far that a chunk expires before the next starts". B5 and B7: robots go
local, and do not flap. The policy returns 16 waypoints at 50 Hz, so a chunk of a moving arm lasts
300 ms (POL-3), and min_rate_hz is 2.5. One brain has the capacity for about 17 such arms, and has
22 beside 20 held arms. Any subset may be shed, but the arms must not enter the fallback more than
twice each on average in 15 s. Control input: chunks that last until the horizon.
"""

import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE
from control_support import GantryArm, create_gantry_cluster, start_tick_thread
from fleetbrain.robot import ActivityMode

WORKING_COUNT, HELD_COUNT = 22, 20
cluster = create_gantry_cluster(
    1,
    "0.031 + 0.011 * len(batch)",
    step_count=None if IS_CONTROL else 15,
    idle="hold",
    min_rate_hz=2.5,
)
cluster.start_brains()
cluster.run_command(
    "robot",
    "enroll",
    SITE,
    f"0-{WORKING_COUNT + HELD_COUNT - 1}",
    "--output-directory",
    cluster.directory,
)
arms = [
    GantryArm(cluster, robot_id, is_moving=robot_id < WORKING_COUNT)
    for robot_id in range(WORKING_COUNT + HELD_COUNT)
]
working_arms = arms[:WORKING_COUNT]
for arm in working_arms:
    arm.runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
start_tick_thread(arms)
time.sleep(10)
start_time = time.monotonic()
time.sleep(15)
stop_counts = [
    sum(start > 0.05 for start, _ in arm.list_fallback_intervals(start_time))
    for arm in working_arms
]
fractions = [arm.get_fallback_fraction(start_time) for arm in working_arms]
brain = cluster.call_api("GET", "/v1/brain")
require_condition(min(fractions) < 1, "no arm ran a chunk")
finish_case(
    sum(stop_counts) <= 2 * WORKING_COUNT,
    f"the working arms entered the fallback {sum(stop_counts)} times in 15 s (limit"
    f" {2 * WORKING_COUNT}); {fractions.count(0)} of {WORKING_COUNT} had no fallback, and the"
    f" median arm {np.median(fractions):.0%}; shed_robots={brain['shed_robots']},"
    f" rate_hz={brain['rate_hz']:.1f}",
)
