"""An arm that returns after the resume must report its erased picks (OPS-12, B9, P3).

The newest backup is from release 0.3.0. After the upgrade, a new arm picks three tasks and is
switched off. The backup is restored, and the site resumes with that arm accepted as unreported.
The arm returns with an intact journal, and only then a client submits the three tasks again.
Control input: the backup is taken after the upgrade, still before the arm's enrollment.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from recovery_support import (
    add_task_settings,
    count_executions,
    list_repeated_tasks,
    read_site_status,
    restore_backup,
    start_suction_arms,
)
from stored_files_harness import load_stored_files

cluster = Cluster(3, settings={"permit_duration_s": 2})
load_stored_files(cluster, "late_robot_hides_picks_after_upgrade")
add_task_settings(cluster, max_permit_duration_s=2)
cluster.start_brains()
time.sleep(3)
cluster.run_command("ledger", "backup", SITE, "upgraded.backup")
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("order", 3))
time.sleep(1)
cluster.kill_arms()

restore_backup(cluster, "upgraded.backup" if IS_CONTROL else "version3.backup")
cluster.run_command("ledger", "resume", SITE, "--accept-unreported", 0, "--timeout", 30)
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("first-probe", 1))
saved_count = sum(pick["task_id"].startswith("order") for pick in cluster.read_picks())
cluster.submit_tasks("order", 3)
cluster.wait_for_picks(cluster.submit_tasks("second-probe", 1))
status = read_site_status(cluster)
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    saved_count == 3 and not repeated_ids,
    f"the returned arm reported {saved_count} of 3 erased picks; {len(repeated_ids)} items moved"
    f" twice; the site counts {status['tasks']['picked']} picks for"
    f" {count_executions(cluster).total()} executions; alarms={status['alarms']}",
)
