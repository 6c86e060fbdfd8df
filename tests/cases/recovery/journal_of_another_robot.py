"""A journal that another robot wrote must not count as a complete report (OPS-10, P3).

After the backup, robot 0 picks four tasks. Its computer then fails, and the operator fits that of
the retired robot 1, with robot 0's credentials. The journal's path is the same on every computer.
Robot 0 boots and picks, so the journal was exchanged before its last boot with the lost ledger.
After a restore, robot 0 must be listed as `incomplete_journal`, or the runtime must have refused
the journal. No item may move twice without --accept-unreported. Control input: the replacement
computer has no journal.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster, summarize_command
from recovery_support import (
    list_repeated_tasks,
    pick_once_with_each_arm,
    read_site_status,
    restore_backup,
    start_suction_arms,
)

cluster = Cluster(3)
cluster.start_brains()
for boot_index in range(2):  # Robot 1 has booted more often than robot 0.
    start_suction_arms(cluster, 1)
    pick_once_with_each_arm(cluster, f"boot-{boot_index}")
    time.sleep(0.5)
    cluster.kill_arms()
cluster.run_command("robot", "disable", SITE, 1)
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "first")
cluster.run_command("ledger", "backup", SITE, "north.backup")
task_ids = cluster.submit_tasks("order", 4)
cluster.wait_for_picks(task_ids)

cluster.kill_arms()
(cluster.directory / "journal-0").unlink()
if not IS_CONTROL:
    (cluster.directory / "journal-1").rename(cluster.directory / "journal-0")
start_suction_arms(cluster, 0)
if wait_until(cluster.arms[0].poll, 3):
    finish_case(
        "journal" in cluster.read_arm_output(0),
        f"the arm stopped: {cluster.read_arm_output(0)[-200:]}",
    )
pick_once_with_each_arm(cluster, "replaced")

restore_backup(cluster, "north.backup")
require_condition(
    wait_until(
        lambda: all(
            robot["reason"] != "no_report" for robot in read_site_status(cluster)["hold"]["robots"]
        ),
        20,
    ),
    "robot 0 did not report",
)
cluster.submit_tasks("order", 4)
resume = cluster.run_command("ledger", "resume", SITE, check=False)
if resume.returncode > 0:
    finish_case(True, f"the resume was refused: {summarize_command(resume)}")
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    not repeated_ids,
    f"{len(repeated_ids)} of {len(task_ids)} items moved twice after a resume that accepted no"
    f" robot; their alarms: {[cluster.get_task(task_id)['alarm'] for task_id in repeated_ids]}",
)
