"""A repeated submission of an unexpired task must answer as a duplicate (TASK-1, OPS-12).

The site has retention_days=2. One pick follows the backup and is archived three days later. The
operator restores that backup and resumes. Three tasks are picked, `ledger archive` runs, and a
new backup is taken and restored. Step 5 of the recovery checklist submits those tasks again. They
are seconds old, so each must get 200.
Control input: `ledger archive` does not run after the first restore.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster, format_counts
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    restore_backup,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3)
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "backup", SITE, "first.backup")
cluster.wait_for_picks(cluster.submit_tasks("old", 1))
advance_clocks(cluster, 3 * DAY_S)
cluster.run_command("ledger", "archive", SITE, "first.jsonl.zst")
restore_backup(cluster, "first.backup")
resume_site(cluster)
task_ids = cluster.submit_tasks("recent", 3)
cluster.wait_for_picks(task_ids)
if not IS_CONTROL:
    cluster.run_command("ledger", "archive", SITE, "second.jsonl.zst")
cluster.run_command("ledger", "backup", SITE, "second.backup")

restore_backup(cluster, "second.backup")
resume_site(cluster)
print(cluster.run_command("ledger", "archive", SITE, "third.jsonl.zst").stdout.strip())
tasks = [{"id": task_id} for task_id in task_ids]
results = cluster.call_api("POST", f"{SITE_PATH}/tasks", {"tasks": tasks})["results"]
print(results[0])
statuses = [result["status"] for result in results]
finish_case(set(statuses) == {200}, f"the repeated submissions got {format_counts(statuses)}")
