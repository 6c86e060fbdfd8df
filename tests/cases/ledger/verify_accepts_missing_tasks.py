"""`ledger backup verify` exits with 1 if tasks are missing (docs/ledger_operations.md).

Release 0.3.0 opens a store whose manifest has lost its last 32 bytes, and drops a table file with
10 submissions and 15 cancellations. This build then serves the store, and verifies its backup.
CASE_CONTROL=1 leaves the cancellations out.
"""

from case_harness import (
    IS_CONTROL,
    PROJECT,
    Project,
    finish_case,
    get_released_project,
    require_condition,
)
from cluster_harness import SITE, SITE_PATH, Cluster, summarize_command

cluster = Cluster(1, project=Project(get_released_project().directory.with_name("0.3.0")))
cluster.start_brains()
early_ids = cluster.submit_tasks("early", 15)
cluster.submit_tasks("sync", 1)  # Its sync covers the applied state of the earlier commands.
cluster.kill_brains()
cluster.start_brains()
late_ids = cluster.submit_tasks("late", 10)
cancelled_ids = [] if IS_CONTROL else early_ids
for task_id in cancelled_ids:
    cluster.call_api("POST", f"{SITE_PATH}/tasks/{task_id}/cancel")
cluster.submit_tasks("second-sync", 1)
cluster.kill_brains()
cluster.start_brains()
cluster.submit_tasks("log", 1)
cluster.submit_tasks("last", 1)
cluster.kill_brains()
manifest_path = max(cluster.get_data_directory(0).glob("site-0/MANIFEST-*"))
manifest_path.write_bytes(manifest_path.read_bytes()[:-32])
cluster.start_brains()
cluster.kill_brains()

cluster.project = PROJECT
cluster.start_brains()
tasks = cluster.read_tasks()
missing_count = len({*early_ids, *late_ids} - set(tasks))
require_condition(missing_count, "the store has lost no task")
queued_count = sum(tasks.get(task_id, {}).get("state") == "queued" for task_id in cancelled_ids)
backup_path = cluster.directory / "north.backup"
result = cluster.run_command("ledger", "backup", SITE, backup_path, check=False)
require_condition(result.returncode in (0, 1), summarize_command(result))
if result.returncode == 0:
    result = cluster.run_command("ledger", "backup", "verify", backup_path, check=False)
finish_case(
    result.returncode == 1,
    f"{missing_count} accepted tasks are missing and {queued_count} cancelled tasks are queued; "
    f"backup verify: {summarize_command(result)} {result.stdout}",
)
