"""Healthy brains with a constant batch time keep their arms (CTL-9, B7).

Each batch takes 1.3 s, and the horizon of 4 s holds three. There is no fault.

Control: each batch takes 0.8 s.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster
from policy_support import PLANNER_SOURCE, start_picking_arms

cluster = Cluster(
    3,
    robot_count=4,
    settings={"horizon_ms": 4000},
    policy=PLANNER_SOURCE.replace("range(16)", "range(80)") + f"""
def compute_chunks(batch):
    time.sleep({0.8 if IS_CONTROL else 1.3})
    return [plan_chunk(entry) for entry in batch]

serve_policy(compute_chunks)
""",
)
cluster.start_brains()
arms = start_picking_arms(cluster, 4, pick_distance=0.12, horizon_s=4)
start_time = time.monotonic()
cluster.submit_tasks("task", 300)
for _ in range(40):
    time.sleep(0.5)
    statuses = [arm.runtime.get_status() for arm in arms]
    print([(s.owner_id, s.epoch, s.counters.accepted_chunk_count, s.refusal) for s in statuses])
change_counts = [status.counters.owner_change_count for status in statuses]
fallback_times_s = [round(arm.get_longest_fallback_s(start_time), 2) for arm in arms]
finish_case(
    max(change_counts) <= 2 and max(fallback_times_s) < 0.1,
    f"owner changes {change_counts}, longest fallbacks {fallback_times_s} s, "
    f"{len(cluster.read_picks())} picks",
)
