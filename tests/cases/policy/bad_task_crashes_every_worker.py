"""One task whose payload crashes the policy must not take service from the other arms.

P8. 12 arms on 6 brains, each of which could serve all; the model loads in 15 s.
Control input: the bad input is a robot's tensor instead of a task.
"""

import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, start_picking_arms

ARM_COUNT = 12
cluster = Cluster(
    6,
    robot_count=1000,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.01)
    if any(observation.task or observation.tensors for observation in batch):
        record_fault()
        os._exit(1)
    return [Chunk(create_hold_waypoints(observation), 0.05) for observation in batch]

time.sleep(15)
serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, ARM_COUNT)
for arm in arms[6:]:
    arm.runtime.set_accepting_tasks(False)
time.sleep(3)
start_time = time.monotonic()
if IS_CONTROL:
    arms[0].runtime.set_observation({"frame": np.ones(1, np.float32)})
else:
    cluster.submit_tasks("bad", 1, payload="bad")
min_ready_count = len(cluster.brain_ids)
while time.monotonic() < start_time + 30:
    min_ready_count = min(min_ready_count, sum(map(cluster.is_ready, cluster.brain_ids)))
    time.sleep(0.5)
crash_count = require_condition(cluster.count_policy_faults(), "the input never reached the policy")
fallback_s = max(arm.get_longest_fallback_s(start_time) for arm in arms[6:])
finish_case(
    fallback_s < 2,
    f"one bad input crashed {crash_count} workers; {min_ready_count} of 6 brains stayed ready at"
    f" the worst time; arms that never had it were in fallback for {fallback_s:.1f} s",
)
