"""Idle arms must not take the policy from an arm with a task (CTL-8).

The policy takes 220 ms. Four equal arms add the tensor "goal" to their observation while they have
a task. One task is submitted.

Control: the arms always send that tensor.
"""

import threading
import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, start_picking_arms

cluster = Cluster(
    1,
    robot_count=8,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.22)
    return [plan_chunk(entry) for entry in batch]

serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, 4, pick_distance=0.2)


def update_observations():
    while True:
        for arm in arms:
            names = ["force", "goal"] if IS_CONTROL or arm.output.task else ["force"]
            arm.runtime.set_observation({name: np.zeros(4, np.float32) for name in names})
        time.sleep(0.01)


threading.Thread(target=update_observations, daemon=True).start()
time.sleep(4)
start_time = time.monotonic()
(task_id,) = cluster.submit_tasks("task", 1)
wait_until(lambda: cluster.get_task(task_id)["state"] in ("picked", "failed"), 25, 0.2)
task = cluster.get_task(task_id)
finish_case(
    task["state"] == "picked" and task["returned_attempts"] == 0,
    f"after {time.monotonic() - start_time:.0f} s the task is {task['state']}, with "
    f"returned_attempts={task['returned_attempts']}; the arms were in fallback for "
    f"{[round(arm.get_longest_fallback_s(start_time), 1) for arm in arms]} s",
)
