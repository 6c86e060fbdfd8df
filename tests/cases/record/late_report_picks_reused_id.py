"""A late report of a purged task must not close a new task with its id (P5, B9, OPS-18).

Arm 1 picks three tasks after the backup, and is switched off for a repair. After the restore, the
operator follows the checklist: cancels those tasks, and accepts the arm as unreported. They expire
and are purged, and their ids are used for new tasks, which no arm can take yet. Arm 1 returns with
its intact journal. The new tasks must stay queued.

Control: arm 1 returns before the purge, so the operator cancels nothing.

Release 0.4.0, which reused ids, runs the site until the purge.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project, require_condition
from cluster_harness import SITE, SITE_PATH, Cluster, format_counts
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    count_executions,
    restore_backup,
    start_suction_arms,
)


def start_repaired_arm():
    start_suction_arms(cluster, 1)
    cluster.wait_for_picks(cluster.submit_tasks("probe", 1, robot=1))


cluster = Cluster(3, settings={"permit_duration_s": 2}, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=7, max_permit_duration_s=2)
cluster.start_brains()
start_suction_arms(cluster, 1)
cluster.wait_for_picks(cluster.submit_tasks("first", 1))
cluster.kill_arms()
task_ids = cluster.submit_tasks("tote", 3, payload={"order": "old"})
cluster.run_command("ledger", "backup", SITE, "north.backup")
start_suction_arms(cluster, 1)
cluster.wait_for_picks(task_ids)
time.sleep(1)
cluster.kill_arms()

restore_backup(cluster, "north.backup")
if not IS_CONTROL:
    for task_id in task_ids:
        cluster.call_api("POST", f"{SITE_PATH}/tasks/{task_id}/cancel")
cluster.run_command("ledger", "resume", SITE, "--accept-unreported", 1)
if IS_CONTROL:
    start_repaired_arm()
advance_clocks(cluster, 8 * DAY_S)
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
cluster.project = PROJECT
cluster.kill_brains()
cluster.start_brains()
require_condition(not set(task_ids) & set(cluster.read_tasks()), "the old tasks were not purged")
cluster.submit_tasks("tote", 3, payload={"order": "new"}, labels=["zone=freezer"])
if not IS_CONTROL:
    start_repaired_arm()
time.sleep(2)

tasks = [cluster.get_task(task_id) for task_id in task_ids]
executions = count_executions(cluster)
new_execution_count = sum(executions[task_id] - 1 for task_id in task_ids)
finish_case(
    all(task["state"] == "queued" for task in tasks),
    f"{new_execution_count} of 3 new tasks ran; their (state, alarm) are "
    + format_counts((task["state"], task["alarm"]) for task in tasks),
)
