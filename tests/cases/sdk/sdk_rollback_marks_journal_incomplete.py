"""An intact journal must count as complete after a rollback of the SDK (OPS-10).

After a backup, one robot picks with this SDK, with that of 0.3.0, and with this SDK again, always
with the same journal. After a restore, `ledger resume` must need no --accept-unreported.

Control input: all three runs use this SDK.
"""

import time

from case_harness import (
    IS_CONTROL,
    PROJECT,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import SITE, Cluster
from recovery_support import (
    pick_once_with_each_arm,
    read_site_status,
    restore_backup,
    start_suction_arms,
)

RELEASED_PROJECT = get_released_project("0.3.0")


def list_hold_reasons():
    return [robot["reason"] for robot in read_site_status(cluster)["hold"]["robots"]]


cluster = Cluster(3)
cluster.start_brains()
projects = [PROJECT, PROJECT if IS_CONTROL else RELEASED_PROJECT, PROJECT]
for run_index, project in enumerate(projects):
    cluster.kill_arms()
    cluster.project = project
    start_suction_arms(cluster, 0)
    cluster.project = PROJECT
    if run_index == 0:
        pick_once_with_each_arm(cluster, "first")
        cluster.run_command("ledger", "backup", SITE, "north.backup")
    pick_once_with_each_arm(cluster, f"run-{run_index}")
    time.sleep(0.5)
restore_backup(cluster, "north.backup")
require_condition(
    wait_until(lambda: "no_report" not in list_hold_reasons(), 20), "robot 0 did not report"
)
reasons = list_hold_reasons()
finish_case(not reasons, f"the reasons for the hold after the robot's report: {reasons}")
