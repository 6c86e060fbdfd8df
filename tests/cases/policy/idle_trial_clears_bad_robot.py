"""A robot whose camera data crashes the model must stay quarantined, also if the policy skips its
model for idle arms.

POL-7, POL-8, P8: such a robot is found within two or three failed batches, and the others keep
their service. Arm 0 of 8 sends the bad tensor while good tasks are queued. Control input: the
policy runs its model for idle arms too.
"""

import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

ARM_COUNT, DURATION_S, MAX_CRASH_COUNT = 8, 35, 4
BRAIN_COUNT, WORKER_COUNT = 1, 4
cluster = Cluster(
    BRAIN_COUNT,
    robot_count=ARM_COUNT,
    settings={"workers": WORKER_COUNT},
    policy=PLANNER_SOURCE + f"""
def run_model(observations):
    time.sleep(0.01)
    if any(np.isnan(observation.tensors.get("frame", 0)).any() for observation in observations):
        record_fault()
        os._exit(1)

def compute_chunks(batch):
    run_model([observation for observation in batch if observation.task or {IS_CONTROL}])
    return [plan_chunk(observation) for observation in batch]

time.sleep(8)  # Loads the model.
serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, ARM_COUNT, pick_distance=0.2)
time.sleep(3)
start_time = time.monotonic()
cluster.submit_tasks("good", 300)
arms[0].runtime.set_observation({"frame": np.full(1, np.nan, np.float32)})
time.sleep(DURATION_S)
crash_count = require_condition(cluster.count_policy_faults(), "the input never reached the model")
fallback_s = max(arm.get_longest_fallback_s(start_time) for arm in arms[1:])
finish_case(
    crash_count <= MAX_CRASH_COUNT and fallback_s < 2,
    f"one robot crashed {crash_count} workers in {DURATION_S} s (limit {MAX_CRASH_COUNT}; the pool"
    f" has {BRAIN_COUNT * WORKER_COUNT}), with {len(read_log_events(cluster, 'robot_quarantined'))}"
    f" quarantines; the other arms were in fallback for up to {fallback_s:.1f} s",
)
