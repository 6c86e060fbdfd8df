"""An arm whose input the policy refuses must not take service from the healthy arms (P8).

The policy takes 220 ms, and at once refuses an input without the tensor "wrist". idle = "hold".
Arm 0 lacks that tensor. Three healthy arms are held, and one of them gets a task.

Control: arm 0 has the tensor.
"""

import threading
import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from fleetbrain.robot import TickTimer
from policy_support import PLANNER_SOURCE, PickingArm, set_idle_mode

cluster = Cluster(
    1,
    robot_count=8,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    if any("wrist" in entry.tensors for entry in batch):
        time.sleep(0.22)
    return [plan_chunk(entry) if "wrist" in entry.tensors else None for entry in batch]

serve_policy(compute_chunks, example_tensors={"wrist": np.zeros(4, np.float32)})
""",
)
set_idle_mode(cluster, "hold")
cluster.start_brains()
arms = []


def run_control_loop():
    timer = TickTimer(0.005)
    while True:
        timer.wait_for_next_tick()
        for arm in list(arms):
            arm.run_tick()


threading.Thread(target=run_control_loop, daemon=True).start()
for robot_id in range(4):
    runtime = cluster.open_runtime(robot_id)
    name = "wrist" if robot_id > 0 or IS_CONTROL else "force"
    runtime.set_observation({name: np.zeros(4, np.float32)})
    arms.append(PickingArm(runtime, pick_distance=0.2))
    time.sleep(1.5)
require_condition(
    wait_until(lambda: all(arm.is_on_chunk() for arm in arms[1:]), 10), "a healthy arm has no chunk"
)
time.sleep(2)
start_time = time.monotonic()
(task_id,) = cluster.submit_tasks("task", 1)
wait_until(lambda: cluster.get_task(task_id)["state"] in ("picked", "failed"), 25, 0.2)
task = cluster.get_task(task_id)
finish_case(
    task["state"] == "picked" and task["returned_attempts"] == 0,
    f"after {time.monotonic() - start_time:.0f} s the task is {task['state']}, with "
    f"returned_attempts={task['returned_attempts']}; the healthy arms were in fallback for "
    f"{[round(arm.get_longest_fallback_s(start_time), 1) for arm in arms[1:]]} s",
)
