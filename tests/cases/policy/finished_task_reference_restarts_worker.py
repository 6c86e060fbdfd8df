"""A task that raises does not stop the worker or the other arms (P8).

The policy keeps no state. It reads a goal file for each task, and the client deletes that file once
the task is picked. Three tasks, pinned to robot 0, have no file, so the policy raises on them. The
policy loads in 3 s. The other arms are idle during those tasks.

Control: the client keeps the files of picked tasks.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

cluster = Cluster(
    1,
    robot_count=3,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.01)
    for entry in batch:
        if entry.task:
            open(entry.task.id + ".goal").close()
    return [plan_chunk(entry) for entry in batch]

time.sleep(3)
serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, 3)
start_time = time.monotonic()
for index in range(3):
    paths = [cluster.directory / f"good{index}-{number}.goal" for number in range(2)]
    for path in paths:
        path.touch()
    cluster.wait_for_picks(cluster.submit_tasks(f"good{index}", 2, robot=1))
    if not IS_CONTROL:
        for path in paths:
            path.unlink()
    (task_id,) = cluster.submit_tasks(f"bad{index}", 1, robot=0)
    time.sleep(3)
    cluster.run_command("task", "cancel", SITE, task_id, check=False)
    require_condition(
        wait_until(lambda: all(arm.is_on_chunk() for arm in arms[1:]), 20), "no cloud control"
    )
events = read_log_events(cluster, "policy_failed")
fallback_s = 0.005 * sum(is_local for tick, is_local in arms[2].history if tick > start_time)
finish_case(
    not events,
    f"3 raising tasks: {len(events)} policy_failed events, an uninvolved arm was in fallback for "
    f"{fallback_s:.1f} s {events[:1]}",
)
