"""Arms with equal tensor names, types and shapes share a batch, and none is shed (CTL-8, P4).

The policy takes 150 ms for a batch. Six arms send the same three tensors, each in another order,
as a Python program does that fills its dict from a set or in the order in which its cameras start.

Control: all arms use one order.
"""

import itertools
import time

import numpy as np
from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, get_robot, start_picking_arms

NAMES = ("left", "right", "wrist")
cluster = Cluster(
    1,
    robot_count=8,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.15)
    return [plan_chunk(entry) for entry in batch]

serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, 6, pick_distance=0.2)
for arm, names in zip(arms, itertools.permutations(NAMES)):
    arm.runtime.set_observation(
        {name: np.zeros(4, np.float32) for name in (NAMES if IS_CONTROL else names)}
    )
time.sleep(4)
cluster.submit_tasks("task", 200)
time.sleep(2)
start_time = time.monotonic()
time.sleep(15)
fallback_times_s = [round(arm.get_longest_fallback_s(start_time), 1) for arm in arms]
brain = cluster.call_api("GET", "/v1/brain")
finish_case(
    max(fallback_times_s) <= 2 and brain["shed_robots"] == 0,
    f"the longest fallbacks in 15 s are {fallback_times_s} s; {len(cluster.read_picks())} picks; "
    f"load={brain['load']:.2f}, shed_robots={brain['shed_robots']}, "
    f"reasons={ {get_robot(cluster, index)['reason'] for index in range(6)} }",
)
