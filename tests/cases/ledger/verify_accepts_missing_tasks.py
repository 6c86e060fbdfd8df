"""`ledger backup verify` exits with 1 if tasks are missing (docs/operations/ledger_operations.md).

Release 0.3.0 has opened a store whose manifest had lost its last 32 bytes, and dropped a table file
with 10 submissions and 15 cancellations. This build serves that store, and verifies its backup.
"""

from case_harness import finish_case, require_condition
from cluster_harness import SITE, Cluster, summarize_command
from stored_files_harness import load_stored_files

early_ids = cancelled_ids = [f"early-{index}" for index in range(15)]
late_ids = [f"late-{index}" for index in range(10)]
cluster = Cluster(1)
load_stored_files(cluster, "verify_accepts_missing_tasks")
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
