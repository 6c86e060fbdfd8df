"""An openpi server that returns only NaN must not keep healthy arms in fallback (POL-9, P4).

One of three servers returns NaN for every input, the blank one included, from before its brain
starts: a bad checkpoint, or a brain that was restarted beside a diverged server. All arms send
the same kind of input, and each gets pinned tasks.

Control input: the server starts to return NaN after its brain's warm-up.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster
from policy_support import configure_openpi, read_log_events, start_picking_arms

ARM_COUNT = 12
MODEL = """
    def compute_actions(observation):
        time.sleep(0.005)
        return np.full((15, 1), np.nan if os.path.exists("broken-" + SERVER_NAME) else 0.1)
"""

cluster = Cluster(3, robot_count=ARM_COUNT)
configure_openpi(cluster, MODEL)
fault_path = cluster.directory / "broken-1-0"
if not IS_CONTROL:
    fault_path.touch()
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
time.sleep(4)
arms = start_picking_arms(cluster, ARM_COUNT)
fault_path.touch()
time.sleep(3)
start_time = time.monotonic()
for round_index in range(10):
    for robot_id in range(ARM_COUNT):
        cluster.submit_tasks(f"order-{round_index}-{robot_id}", 1, robot=robot_id)
    time.sleep(4)
events = read_log_events(cluster, "robot_quarantined")
longest_quarantine_s = max((event["duration_ms"] / 1000 for event in events), default=0)
longest_fallback_s = max(arm.get_longest_fallback_s(start_time) for arm in arms)
finish_case(
    longest_fallback_s <= 2,
    f"{len(events)} quarantines of {len({event['robot_id'] for event in events})} healthy arms,"
    f" the longest {longest_quarantine_s:.0f} s; the longest fallback is"
    f" {longest_fallback_s:.1f} s; the brain of the NaN server is ready: {cluster.is_ready(1)}",
)
