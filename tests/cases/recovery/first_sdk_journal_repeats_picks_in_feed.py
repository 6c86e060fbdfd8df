"""After a restore, a stored cursor omits the picks that it had passed (OPS-14, OPS-21).

An arm with the SDK of 0.1.0 picks 5 tasks after the backup, and gets each acknowledgement. A
consumer reads them. The site is restored, and the arm restarts with this build's SDK and its
journal. The consumer's cursor must not get those picks again.

Control: the arm has this build's SDK from the start.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import restore_backup, start_suction_arms

cluster = Cluster(3)
cluster.start_brains()
cluster.enroll_robot(0)
cluster.project = PROJECT if IS_CONTROL else get_released_project()
start_suction_arms(cluster, 0)
cluster.project = PROJECT
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.wait_for_picks(cluster.submit_tasks("task", 5))
cursor = cluster.call_api("GET", f"{SITE_PATH}/picks")["next"]
time.sleep(2)
cluster.kill_arms()

restore_backup(cluster, "north.backup")
start_suction_arms(cluster, 0)
cluster.wait_for_cloud_control()
time.sleep(3)
repeated_ids = [pick["task_id"] for pick in cluster.read_picks(cursor)]
finish_case(
    not repeated_ids,
    f"after={cursor} had passed 5 acknowledged picks, and gets {len(repeated_ids)} of them again",
)
