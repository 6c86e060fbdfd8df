"""An exception must refuse only the failing robots: the reruns that find them must not get the
worker killed.

POL-5, P8. A call takes 120 ms, and the model loads in 10 s. 16 of 20 arms get a task at once, whose
payload lacks a key, so the function raises KeyError after the model has run. The 4 other arms must
not wait for a model load. Control input: the function returns None for those arms.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster, format_counts
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

ARM_COUNT, BAD_COUNT = 20, 16
MAX_FALLBACK_S = 5
cluster = Cluster(
    1,
    robot_count=ARM_COUNT,
    settings={"max_batch": 32, "rate_hz": 5, "min_rate_hz": 2.5},
    policy=PLANNER_SOURCE + f"""
def compute_chunk(observation):
    if observation.task:
        return None if {IS_CONTROL} else observation.task.parse_payload()["item"]
    return Chunk(create_hold_waypoints(observation), 0.05)

def compute_chunks(batch):
    time.sleep(0.12)
    return [compute_chunk(observation) for observation in batch]

time.sleep(10)
serve_policy(compute_chunks, warm_up_batch_sizes=[32])
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, ARM_COUNT, rate_hz=5)
time.sleep(5)
start_time = time.monotonic()
cluster.call_api(
    "POST",
    f"{SITE_PATH}/tasks",
    {
        "tasks": [
            {"id": f"task-{robot_id}", "robot": robot_id, "payload": {}}
            for robot_id in range(BAD_COUNT)
        ]
    },
)
time.sleep(20)
errors = [event["error"] for event in read_log_events(cluster, "policy_failed")]
fallback_s = max(arm.get_longest_fallback_s(start_time) for arm in arms[BAD_COUNT:])
finish_case(
    not errors and fallback_s < MAX_FALLBACK_S,
    f"the arms without a task were in fallback for up to {fallback_s:.1f} s; policy_failed:"
    f" {format_counts(errors)}",
)
