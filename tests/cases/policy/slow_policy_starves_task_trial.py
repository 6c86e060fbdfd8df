"""After one stall of a slow policy, a working arm must return to cloud control (P4, CTL-9).

One worker takes 250 ms for each batch, and serves one working and four idle arms without a tick in
fallback. One call then takes 0.5 s longer. The working arm must keep its task, and be in fallback
for less than 4.5 s in a row.

Control: the policy takes 120 ms.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, start_picking_arms

CALL_TIME_S = 0.12 if IS_CONTROL else 0.25
STALL_COUNT, MAX_FALLBACK_S = 3, 4.5
cluster = Cluster(
    1,
    robot_count=8,
    policy=PLANNER_SOURCE + f"""
def compute_chunks(batch):
    time.sleep({CALL_TIME_S})
    with open("batches.txt", "a") as batch_file:
        print(round(time.monotonic(), 2), [(entry.robot_id, bool(entry.task)) for entry in batch],
              file=batch_file)
    if os.path.exists("stall") and any(observation.task for observation in batch):
        os.unlink("stall")
        time.sleep(0.5)
    return [plan_chunk(observation) for observation in batch]

serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, 5, pick_distance=100)
(task_id,) = cluster.submit_tasks("task", 1, robot=0)
require_condition(wait_until(lambda: arms[0].output.task, 10), "the task was not assigned")
time.sleep(4)
fallback_times_s = []
while len(fallback_times_s) < STALL_COUNT and max(fallback_times_s, default=0) < MAX_FALLBACK_S:
    start_time = time.monotonic()
    (cluster.directory / "stall").touch()
    time.sleep(12)
    fallback_times_s.append(round(arms[0].get_longest_fallback_s(start_time), 1))
returned_count = cluster.get_task(task_id)["returned_attempts"]
finish_case(
    max(fallback_times_s) < MAX_FALLBACK_S and returned_count == 0,
    f"after each stall of 0.5 s the working arm was in fallback for {fallback_times_s} s; its task"
    f" has returned_attempts={returned_count}",
)
