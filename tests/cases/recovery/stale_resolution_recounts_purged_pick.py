"""A recovery must not count a purged pick again from the record of an old resolution (B9, P3,
OPS-17).

The operator restores an older backup, in which a task is `started`, and resolves it as `picked`
while its arm is off. A newer backup is then found and restored; it holds the arm's own report of
that pick. A month later `ledger archive` purges the task. The next restore must leave the count at
one pick. Control input: no archive.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    read_site_status,
    restore_backup,
    resume_site,
    start_suction_arms,
)
from stored_files_harness import count_records

SLOW_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        while not os.path.exists("older.backup"):
            run_stationary_tick(runtime)
        runtime.report_outcome(PickOutcome.PICKED)
        for _ in range(200):
            run_stationary_tick(runtime)
"""

cluster = Cluster(3)
add_task_settings(cluster, retention_days=30)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("order", 1)
cluster.start_arm(0, SLOW_ARM)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "started", 20),
    "the task did not start",
)
cluster.run_command("ledger", "backup", SITE, "older.backup")
cluster.wait_for_picks([task_id])
cluster.arms.pop(0).wait()
cluster.run_command("ledger", "backup", SITE, "newer.backup")

restore_backup(cluster, "older.backup")
cluster.run_command("task", "resolve", SITE, task_id, "picked")
require_condition(
    wait_until(lambda: count_records(cluster.directory / "secrets", ".resolved"), 5),
    "the resolution has no record",
)
restore_backup(cluster, "newer.backup")
start_suction_arms(cluster, 0)
resume_site(cluster)
require_condition(
    read_site_status(cluster)["tasks"]["picked"] == 1, "the newer backup does not count 1 pick"
)

advance_clocks(cluster, 31 * DAY_S)
stored_cursor = cluster.read_picks()[-1]["cursor"]
if not IS_CONTROL:
    print(cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst").stdout.strip())
cluster.run_command("ledger", "backup", SITE, "current.backup")
restore_backup(cluster, "current.backup")
resume_site(cluster)
picked_count = read_site_status(cluster)["tasks"]["picked"]
repeated_ids = [pick["task_id"] for pick in cluster.read_picks(stored_cursor)]
finish_case(
    picked_count == 1 and not repeated_ids,
    f"the site counts {picked_count} picks for 1 moved item; a consumer that had read it received"
    f" {repeated_ids}",
)
