"""A restore must not confuse two tasks of a reused id (OPS-12, B9, P5).

The site has retention_days=2 and a weekly backup. After the backup, six tasks are picked. Three
days later they are archived, and their ids are used again: three are picked, and three are queued
when every replica is lost. The operator restores the backup and follows the checklist. The site
must count 9 picks for 9 moved items, and must not answer `picked` for a task that never ran.
Control input: the second tasks have new ids.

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

SECOND_PREFIX = "crate" if IS_CONTROL else "tote"

cluster = Cluster(3, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.wait_for_picks(cluster.submit_tasks("tote", 6, payload={"order": "monday"}))
advance_clocks(cluster, 3 * DAY_S)
print(cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst").stdout.strip())
cluster.wait_for_picks(cluster.submit_tasks(SECOND_PREFIX, 3, payload={"order": "thursday"}))
time.sleep(1)
cluster.kill_arms()
task_ids = cluster.submit_tasks(SECOND_PREFIX, 6, payload={"order": "thursday"})
initial_executions = count_executions(cluster)

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
start_suction_arms(cluster, 0)
wait_for_reports(cluster)
tasks = [{"id": task_id, "payload": {"order": "thursday"}} for task_id in task_ids]
results = cluster.call_api("POST", f"{SITE_PATH}/tasks", {"tasks": tasks})["results"]
resume_site(cluster)
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))

executions = count_executions(cluster)
moved_count = sum(executions.values()) - 1
picked_count = read_site_status(cluster)["tasks"]["picked"] - 1
false_count = sum(
    result.get("state") == "picked" and executions[result["id"]] == initial_executions[result["id"]]
    for result in results[3:]
)
alarms = format_counts(task["alarm"] for task in cluster.read_tasks().values() if task["alarm"])
finish_case(
    picked_count == moved_count and false_count == 0,
    f"the site counts {picked_count} picks for {moved_count} moved items; {false_count} of 3"
    f" resubmitted tasks were answered as picked and never ran; alarms: {alarms}",
)
