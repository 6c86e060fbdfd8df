"""A worker whose policy fails on every input is replaced, and blames no arm (POL-6, POL-9, P4).

The policy's process breaks: from then on each call raises an exception after 1 s, as when its
connection to the accelerator times out. A new process works.

Control: each call raises after 0.5 s.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

FAILURE_TIME_S = 0.5 if IS_CONTROL else 1
cluster = Cluster(
    1,
    robot_count=4,
    policy=PLANNER_SOURCE + f"""
can_break = not os.path.exists("broken")

def compute_chunks(batch):
    if can_break and os.path.exists("broken"):
        time.sleep({FAILURE_TIME_S})
        raise TimeoutError("the accelerator does not answer")
    time.sleep(0.01)
    return [plan_chunk(entry) for entry in batch]

serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, 4)
time.sleep(3)
start_time = time.monotonic()
(cluster.directory / "broken").touch()
time.sleep(20)
fallback_times_s = [round(arm.get_longest_fallback_s(start_time), 1) for arm in arms]
quarantines = read_log_events(cluster, "robot_quarantined")
failure_count = len(read_log_events(cluster, "policy_failed"))
has_recovered = wait_until(lambda: all(arm.is_on_chunk() for arm in arms), 5)
finish_case(
    failure_count > 0 and not quarantines and has_recovered,
    f"in 20 s: {failure_count} policy_failed events, {len(quarantines)} quarantines of healthy"
    f" arms, longest fallbacks of {fallback_times_s} s; brain 0 is ready: {cluster.is_ready(0)}",
)
