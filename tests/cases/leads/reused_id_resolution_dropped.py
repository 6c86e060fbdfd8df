"""A `picked` resolution must survive a restore, also if its task reuses a purged id (OPS-15, B9).

The nightly job takes a backup and then runs `ledger archive`. A purged id is used for a new task,
which ends in doubt and is resolved as `picked`. After a restore of the newest backup the site must
count both picks, or show a doubt or an alarm. Control input: the job takes the backup after the
archive.

Release 0.4.0, which reused ids, runs the site until the last restore.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project
from cluster_harness import SITE, Cluster
from leads_support import create_resolved_pick
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    count_executions,
    read_site_status,
    restore_backup,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=30)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("tote", 1))
time.sleep(1)
cluster.kill_arms()
advance_clocks(cluster, 31 * DAY_S)
commands = [("backup", SITE, "north.backup"), ("archive", SITE, "north.jsonl.zst")]
for command in reversed(commands) if IS_CONTROL else commands:
    cluster.run_command("ledger", *command)
task_id = create_resolved_pick(cluster, "tote")
time.sleep(1)

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
start_suction_arms(cluster, 0)
resume_site(cluster)
task, picked_count = cluster.get_task(task_id), read_site_status(cluster)["tasks"]["picked"]
finish_case(
    picked_count == 2 or task["alarm"] or task["state"] == "in_doubt",
    f"the site counts {picked_count} picks for {count_executions(cluster)[task_id]} moved items; "
    f"state={task['state']}, alarm={task['alarm']}",
)
