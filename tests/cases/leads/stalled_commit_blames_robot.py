"""The task of a robot whose syncs reach the leader must not become `in_doubt` with `robot_silent`
(LED-11).

Four arms carry items. One follower is killed, so arms need new grants, and the other follower's
syncs stall for 10 s. The leader keeps its term, and the arms keep reporting. Their tasks must stay
`started`. Control input: the disk does not stall.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import format_counts
from leads_support import wait_for_state
from ledger_support import FaultCluster

CARRYING_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        while True:
            run_stationary_tick(runtime)
"""

cluster = FaultCluster(3)
cluster.enable_disk_faults()
cluster.start_brains()
for robot_id in range(4):
    cluster.start_arm(robot_id, CARRYING_ARM)
cluster.wait_for_cloud_control()
for task_id in cluster.submit_tasks("order", 4):
    wait_for_state(cluster, task_id, "started")
time.sleep(2)
leader_id, _ = cluster.get_leader()
killed_id, stalled_id = (leader_id + 1) % 3, (leader_id + 2) % 3
cluster.set_disk_fault(stalled_id, sync_delay_ms=0 if IS_CONTROL else 20000)
cluster.kill_brains(killed_id)
time.sleep(10)
cluster.set_disk_fault(stalled_id)
time.sleep(4)
tasks = cluster.read_tasks().values()
finish_case(
    all(task["state"] == "started" for task in tasks),
    "4 s after the stall the tasks are "
    + format_counts((task["state"], task["doubt_reason"]) for task in tasks),
)
