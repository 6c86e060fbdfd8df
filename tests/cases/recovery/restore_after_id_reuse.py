"""A restore must save the erased picks of reused ids again, and let clients submit their tasks
again (OPS-12, B9, P5).

The nightly job takes a backup and then runs `ledger archive`. Six purged ids are used for new
tasks, which docs/operations/retention.md allows. Three are picked, and three are queued when every
replica is lost. The operator restores the newest backup and follows the checklist. The site must
count 12 picks for 12 moved items, or refuse a submission, and must not answer `picked` for a task
that never ran. Control input: the job takes the backup after the archive.

Release 0.4.0, which reused ids, runs the site until the last restore.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project
from cluster_harness import SITE, SITE_PATH, Cluster, format_counts
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    count_executions,
    read_site_status,
    restore_backup,
    resume_site,
    start_suction_arms,
    wait_for_reports,
)

cluster = Cluster(3, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=30)
cluster.start_brains()
start_suction_arms(cluster, 0)
task_ids = cluster.submit_tasks("tote", 6)
cluster.wait_for_picks(task_ids)
advance_clocks(cluster, 31 * DAY_S)

commands = [("backup", SITE, "north.backup"), ("archive", SITE, "north.jsonl.zst")]
for command in reversed(commands) if IS_CONTROL else commands:
    print(cluster.run_command("ledger", *command).stdout.strip())
cluster.wait_for_picks(cluster.submit_tasks("tote", 3))
time.sleep(1)
cluster.kill_arms()
cluster.submit_tasks("tote", 6)

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
start_suction_arms(cluster, 0)
wait_for_reports(cluster)
results = cluster.call_api(
    "POST", f"{SITE_PATH}/tasks", {"tasks": [{"id": task_id} for task_id in task_ids]}
)["results"]
resume_site(cluster)
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))

executions = count_executions(cluster)
moved_count = sum(executions[task_id] for task_id in task_ids)
picked_count = read_site_status(cluster)["tasks"]["picked"] - 1
false_count = sum(
    result.get("state") == "picked" and executions[result["id"]] < 2 for result in results
)
alarms = format_counts(task["alarm"] for task in cluster.read_tasks().values() if task["alarm"])
finish_case(
    picked_count == moved_count and false_count == 0,
    f"the site counts {picked_count} picks for {moved_count} moved items; {false_count} of 3"
    f" resubmitted tasks were answered as picked and never ran; alarms: {alarms}",
)
