"""A recovery must not bring a picked and purged task back as a doubt, whose resolution counts it
again (B9, OPS-17, OPS-18).

An arm's program restarts after it has requested a permit and before the ledger has received the
request. The task is queued again, and picked once. A month later it is archived and purged, and a
backup follows. That backup is restored twice, as when the first new cluster fails or is
misconfigured. The operator resolves each doubt truthfully, by whether the item has moved. The site
must count one pick, and a consumer must receive no second one. Control input: the backup is
restored once.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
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

RESTARTING_ARM = """
    runtime = open_runtime()
    while not os.path.exists("ledger_is_down"):
        if run_stationary_tick(runtime).pick_state == PickState.ASSIGNED:
            open("task_is_assigned", "w").close()
    runtime.request_permit()
    for _ in range(100):
        run_stationary_tick(runtime)
    os._exit(0)
"""

cluster = Cluster(3)
add_task_settings(cluster, retention_days=30)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("order", 1)
cluster.start_arm(0, RESTARTING_ARM)
require_condition(
    wait_until((cluster.directory / "task_is_assigned").exists, 20), "the arm got no task"
)
cluster.kill_brains()
(cluster.directory / "ledger_is_down").touch()
cluster.arms.pop(0).wait()
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks([task_id])

advance_clocks(cluster, 31 * DAY_S)
cluster.wait_for_picks(cluster.submit_tasks("recent", 2))
stored_cursor = cluster.read_picks()[-1]["cursor"]
print(cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst").stdout.strip())
cluster.run_command("ledger", "backup", SITE, "north.backup")
for _ in range(1 if IS_CONTROL else 2):
    restore_backup(cluster, "north.backup")
    wait_for_reports(cluster)
resume_site(cluster)

executions = count_executions(cluster)
doubtful_ids = [task["id"] for task in cluster.read_tasks().values() if task["state"] == "in_doubt"]
for doubtful_id in doubtful_ids:
    cluster.run_command(
        "task", "resolve", SITE, doubtful_id, "picked" if executions[doubtful_id] else "failed"
    )
picked_count = read_site_status(cluster)["tasks"]["picked"]
repeated_ids = [pick["task_id"] for pick in cluster.read_picks(stored_cursor)]
finish_case(
    picked_count == executions.total() and not repeated_ids,
    f"the site counts {picked_count} picks for {executions.total()} moved items; in doubt after the"
    f" restore: {doubtful_ids}; a consumer that had read every pick received {repeated_ids}",
)
