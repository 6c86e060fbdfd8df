"""A stall of the model that no input causes must not quarantine a healthy arm, if the policy skips
it for idle arms.

POL-9. One brain has 3 workers, 6 idle arms and 2 working ones. The model stalls for 2.6 s on all
workers, for every input with a task, the policy's example included. Control input: the policy runs
its model for idle arms too.
"""

import random
import time

from case_harness import IS_CONTROL, finish_case, set_case_timeout
from cluster_harness import Cluster, format_counts
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

cluster = Cluster(
    1,
    robot_count=8,
    settings={"workers": 3},
    policy=PLANNER_SOURCE + f"""
from fleetbrain.policy import Task

def compute_chunks(batch):
    if {IS_CONTROL} or any(observation.task for observation in batch):
        time.sleep(0.03)
        while os.path.exists("stall"):
            time.sleep(0.005)
    return [plan_chunk(observation) for observation in batch]

time.sleep(1)  # Loads the model.
serve_policy(compute_chunks, example_task=Task("example", "", True))
""",
)
set_case_timeout(120)
cluster.start_brains()
arms = start_picking_arms(cluster, 8, pick_distance=100)
for robot_id in range(2):
    cluster.submit_tasks(f"good-{robot_id}", 3, robot=robot_id)
time.sleep(3)
for stall_count in range(1, 3):
    (cluster.directory / "stall").touch()
    time.sleep(2.6 + random.random() / 10)
    (cluster.directory / "stall").unlink()
    time.sleep(5)
    if events := read_log_events(cluster, "robot_quarantined"):
        break
outcomes = [
    attempt["outcome"]
    for task_id in cluster.read_tasks()
    for attempt in cluster.get_task(task_id)["attempts"]
]
finish_case(
    not events,
    f"{stall_count} stalls quarantined {len(events)} healthy arms, for "
    f"{[event['duration_ms'] for event in events]} ms; ended attempts of good tasks: "
    f"{format_counts(filter(None, outcomes))}",
)
