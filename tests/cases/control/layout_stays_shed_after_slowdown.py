"""Arms that a brain has served return to it once its policy has recovered (P4).

Two pairs of arms have tensors of different shapes, and a batch takes 184 ms. All four are served.
For 3 s the policy then takes 1.5 times as long. From 6 s after its recovery, each arm must run
chunks for most of the time.

Control: no slowdown.
"""

import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from control_support import GantryArm, create_gantry_cluster, start_tick_thread, wait_for_chunks

BATCH_TIME_S = 0.184
cluster = create_gantry_cluster(1, f"{BATCH_TIME_S} * (1.5 if os.path.exists('slow') else 1)")
cluster.start_brains()
arms = [GantryArm(cluster, robot_id) for robot_id in range(4)]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(10)
for arm in arms[2:]:
    arm.runtime.set_observation({"move": np.ones(2, np.float32)})


def measure_fallback_fractions(duration_s):
    start_time = time.monotonic()
    time.sleep(duration_s)
    return [round(arm.get_fallback_fraction(start_time), 2) for arm in arms]


fractions_before = measure_fallback_fractions(8)
require_condition(max(fractions_before) < 0.3, f"before the slowdown: {fractions_before}")
if not IS_CONTROL:
    (cluster.directory / "slow").touch()
time.sleep(3)
(cluster.directory / "slow").unlink(missing_ok=True)
time.sleep(6)
fractions = measure_fallback_fractions(20)
brain = cluster.call_api("GET", "/v1/brain")
finish_case(
    max(fractions) < 0.5,
    f"fractions in fallback: {fractions_before} before the slowdown, and {fractions} from 6 to 26 s"
    f" after it; load={brain['load']:.2f}, shed_robots={brain['shed_robots']}",
)
