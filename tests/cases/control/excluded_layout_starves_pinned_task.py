"""A task that is pinned to an arm with other tensors is served by its own pool (CTL-10).

The policy takes 220 ms for a batch. Three arms work on a backlog of shared tasks, which take about
4 s each. A fourth arm has a tensor of another shape and a pool of its own, and gets a pinned task
of the top priority.

Control: its tensor has the same shape, and it is in the default pool.
"""

import json
import sys
import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, get_robot, start_picking_arms

TIMEOUT_S = 40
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
with cluster.config_path.open("a") as config_file:
    config_file.write(
        '[pools.other.policy]\nkind = "python"\n'
        f"python.command = {json.dumps([sys.executable, 'policy.py'])}\n"
    )
cluster.start_brains()
if not IS_CONTROL:
    cluster.start_process(
        "joined-brain", cluster.project.binary_directory / "fleetbrain", "brain",
        "--config", cluster.config_path, "--join", f"127.0.0.1:{cluster.base_port + 1}",
        "--pool", "other",
    )
    cluster.run_command(
        "robot", "enroll", "north", 3, "--pool", "other", "--output-directory", cluster.directory
    )
arms = start_picking_arms(cluster, 4, pick_distance=0.4)
for robot_id, arm in enumerate(arms):
    element_count = 5 if robot_id == 3 and not IS_CONTROL else 4
    arm.runtime.set_observation({"force": np.zeros(element_count, np.float32)})
time.sleep(4)
cluster.submit_tasks("shared", 100)
require_condition(wait_until(lambda: arms[0].output.task, 10), "no shared task was assigned")
time.sleep(2)
start_time = time.monotonic()
(task_id,) = cluster.submit_tasks("pinned", 1, robot=3, priority=1000)
wait_until(lambda: cluster.get_task(task_id)["state"] in ("picked", "failed"), TIMEOUT_S, 0.2)
task = cluster.get_task(task_id)
finish_case(
    task["state"] == "picked",
    f"after {time.monotonic() - start_time:.0f} s the pinned task is {task['state']}, with "
    f"returned_attempts={task['returned_attempts']}; {len(cluster.read_picks())} picks are saved; "
    f"its arm has reason={get_robot(cluster, 3)['reason']}, and the brain has "
    f"load={cluster.call_api('GET', '/v1/brain')['load']:.2f}",
)
