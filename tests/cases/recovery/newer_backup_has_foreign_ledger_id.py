"""The restore of a newer backup must save the picks of an intact journal again (OPS-12, B9).

A backup of release 0.3.0 is restored after the upgrade, and a new arm picks three tasks. A newer
backup, from after the upgrade, is then found and restored, while the arm keeps running.
Control input: the older backup is from after the upgrade too.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import read_site_status, restore_backup, resume_site, start_suction_arms
from stored_files_harness import load_stored_files

task_ids = [f"order-{index}" for index in range(3)]
cluster = Cluster(3)
load_stored_files(cluster, "newer_backup_has_foreign_ledger_id")
cluster.start_brains()
time.sleep(3)
cluster.run_command("ledger", "backup", SITE, "upgraded.backup")
cluster.run_command("ledger", "backup", SITE, "newer.backup")

restore_backup(cluster, "upgraded.backup" if IS_CONTROL else "version3.backup")
resume_site(cluster)
start_suction_arms(cluster, 0)
cluster.wait_for_picks(task_ids)
time.sleep(1)
restore_backup(cluster, "newer.backup")
wait_until(lambda: read_site_status(cluster)["tasks"]["picked"] == 3, 10, 0.2)
status = read_site_status(cluster)
finish_case(
    status["tasks"]["picked"] == 3,
    f"{status['tasks']['picked']} of 3 erased picks were saved again, and"
    f" {status['tasks']['queued']} of their tasks are queued; hold={status['hold']}",
)
