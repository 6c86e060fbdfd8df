"""A stored cursor must omit the picks that it has passed, also while their arm is off (OPS-14).

An older backup is restored, the arm reports three erased picks, and a consumer reads them. Then a
newer backup, which holds those picks, is restored. The arm is off, and is accepted as unreported.
Control input: the arm runs during the second restore too.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    add_task_settings,
    pick_once_with_each_arm,
    restore_backup,
    resume_site,
    start_suction_arms,
    wait_for_reports,
)

cluster = Cluster(3, settings={"permit_duration_s": 1})
add_task_settings(cluster, max_permit_duration_s=1)
cluster.start_brains()
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "first")
cluster.run_command("ledger", "backup", SITE, "older.backup")
task_ids = cluster.submit_tasks("order", 3)
cluster.wait_for_picks(task_ids)
time.sleep(2)  # The arm receives the acknowledgements.
cluster.run_command("ledger", "backup", SITE, "newer.backup")

restore_backup(cluster, "older.backup")
resume_site(cluster)
cluster.wait_for_picks(task_ids)
cursor = cluster.read_picks()[-1]["cursor"]
time.sleep(2)

cluster.kill_arms()
restore_backup(cluster, "newer.backup")
if IS_CONTROL:
    start_suction_arms(cluster, 0)
    wait_for_reports(cluster)
cluster.run_command("ledger", "resume", SITE, "--accept-unreported", 0)
response = cluster.send_request("GET", f"{SITE_PATH}/picks?after={cursor}")
repeated_ids = [pick["task_id"] for pick in response.body.get("picks", [])]
finish_case(
    not repeated_ids,
    f"the poll after {cursor} got status {response.status}, and repeated {repeated_ids}",
)
