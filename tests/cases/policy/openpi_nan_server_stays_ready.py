"""An openpi server that answers every input with NaN is no usable worker: its arms must move to
healthy brains.

POL-6, CTL-16, P8, and docs/guides/policies.md: a policy that fails on the example input too is
replaced, and the brain's robots move to their standbys. One of three servers starts to return NaN,
also for the blank observation. Good tasks must still be picked. Control input: the same fault in a
Python policy.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import Cluster
from policy_support import (
    PLANNER_SOURCE,
    configure_openpi,
    read_log_events,
    set_idle_mode,
    start_picking_arms,
)

if IS_CONTROL:
    cluster = Cluster(
        3,
        robot_count=1,
        policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.01)
    if os.path.exists("broken-" + os.environ["FLEETBRAIN_BRAIN_ID"] + "-0"):
        return [Chunk(np.full((16, 6), np.nan), 0.05) for _ in batch]
    return [plan_chunk(observation) for observation in batch]

serve_policy(compute_chunks)
""",
    )
    set_idle_mode(cluster, "hold")
else:
    cluster = Cluster(3, robot_count=1)
    configure_openpi(
        cluster,
        """
        def compute_actions(observation):
            time.sleep(0.01)
            return np.full((15, 1), np.nan if os.path.exists("broken-" + SERVER_NAME) else 0.1)
    """,
    )
cluster.start_brains()
(arm,) = start_picking_arms(cluster, 1)
cluster.wait_for_picks(cluster.submit_tasks("first", 1))
owner_id = arm.runtime.get_status().owner_id
startup_failure_count = len(read_log_events(cluster, "policy_failed"))
(cluster.directory / f"broken-{owner_id}-0").touch()
time.sleep(3)
(task_id,) = cluster.submit_tasks("good", 1)
start_time = time.monotonic()
wait_until(lambda: cluster.get_task(task_id)["state"] in ("picked", "failed"), 65, 0.2)
task = cluster.get_task(task_id)
finish_case(
    task["state"] == "picked",
    f"the policy of brain {owner_id} returns only NaN, and 2 brains are healthy: after"
    f" {time.monotonic() - start_time:.0f} s a good task is {task['state']}"
    f" (failure_reason={task['failure_reason']}, {len(task['attempts'])} attempts), the arm's owner"
    f" is {arm.runtime.get_status().owner_id}, that brain is ready: {cluster.is_ready(owner_id)},"
    f" {len(read_log_events(cluster, 'policy_failed')) - startup_failure_count} policy_failed"
    " events",
)
