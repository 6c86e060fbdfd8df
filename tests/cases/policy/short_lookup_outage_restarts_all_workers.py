"""A short outage of a policy's dependency restarts no worker, and the arms return (P4).

The policy looks each task up in a service, which is unavailable for 0.3 s. Its model loads in 10 s.

Control: the service stays available.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

cluster = Cluster(
    3,
    robot_count=6,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.01)
    if any(entry.task for entry in batch) and os.path.exists("outage"):
        raise ConnectionRefusedError("the item catalog is unavailable")
    return [plan_chunk(entry) for entry in batch]

time.sleep(10)
serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, 6)
cluster.submit_tasks("task", 500)
time.sleep(5)
start_time = time.monotonic()
if not IS_CONTROL:
    (cluster.directory / "outage").touch()
    time.sleep(0.3)
    (cluster.directory / "outage").unlink()
time.sleep(14)
fallback_times_s = [round(arm.get_longest_fallback_s(start_time), 2) for arm in arms]
finish_case(
    not read_log_events(cluster, "policy_failed")
    and wait_until(lambda: all(arm.is_on_chunk() for arm in arms), 5),
    f"longest fallbacks {fallback_times_s} s, "
    f"{len(read_log_events(cluster, 'policy_failed'))} policy_failed events, "
    f"{len(read_log_events(cluster, 'robot_quarantined'))} quarantines, "
    f"{len(cluster.read_picks())} picks",
)
