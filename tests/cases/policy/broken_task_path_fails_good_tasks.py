"""A worker that raises on a known good input is at fault, and no arm or task is (POL-9, P8).

The policy runs its model only for observations with a task, and has the default example, which has
none. After tasks have succeeded, its process breaks: each call of the model raises, as after a
sticky CUDA error. A new process works.

Control: the policy passes an example_task.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

cluster = Cluster(
    1,
    robot_count=4,
    policy=PLANNER_SOURCE + f"""
from fleetbrain.policy import Task
can_break = not os.path.exists("broken")

def compute_chunks(batch):
    time.sleep(0.01)
    if any(entry.task for entry in batch) and can_break and os.path.exists("broken"):
        raise RuntimeError("CUDA error: an illegal memory access was encountered")
    return [plan_chunk(entry) for entry in batch]

serve_policy(compute_chunks, example_task=Task("example", "null", False) if {IS_CONTROL} else None)
""",
)
cluster.start_brains()
start_picking_arms(cluster, 4, pick_distance=0.12)
cluster.submit_tasks("task", 500)
require_condition(wait_until(lambda: len(cluster.read_picks()) >= 8, 15), "fewer than 8 picks")
(cluster.directory / "broken").touch()
time.sleep(2)
previous_pick_count = len(cluster.read_picks())
time.sleep(28)
pick_count = len(cluster.read_picks()) - previous_pick_count
failed_count = sum(task["state"] == "failed" for task in cluster.read_tasks().values())
finish_case(
    pick_count > 0 and failed_count == 0,
    f"in 28 s: {pick_count} picks, {failed_count} good tasks failed, "
    f"{len(read_log_events(cluster, 'robot_quarantined'))} quarantines of healthy arms, "
    f"{len(read_log_events(cluster, 'policy_failed'))} policy_failed events; "
    f"the brain is ready: {cluster.is_ready(0)}",
)
