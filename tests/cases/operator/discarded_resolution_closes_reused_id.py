"""A restore must not repeat a discarded history's resolution of a purged task (OPS-18, B9, P5).

Brain 2 is cut off during a pick, and is force-recovered by mistake. The operator truthfully
resolves the task there as picked. The arm reports to the running quorum, and the mistaken history
is quarantined. A month later the task is archived, and its id is used again. A new backup is
restored. Control input: nobody resolves the task in the mistaken history.

Release 0.4.0, which reused ids, runs the site until the last restore.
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
from cluster_harness import SITE
from operator_support import ISOLATED_ID, PartitionedCluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    read_site_status,
    restore_backup,
    resume_site,
)

DELAYED_ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                while not os.path.exists("report_outcomes"):
                    run_stationary_tick(runtime)
                runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = PartitionedCluster(project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=30)
cluster.start_brains()
cluster.start_arm(0, DELAYED_ARM)
[task_id] = cluster.submit_tasks("tote", 1)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "started", 20),
    "the task did not start within 20 s",
)
time.sleep(0.5)
cluster.start_partition()
(cluster.directory / "report_outcomes").touch()
cluster.wait_for_picks([task_id])
time.sleep(2)
cluster.kill_arms()
result = cluster.force_isolated_recovery()
require_condition(result.returncode == 0, f"force-recover failed: {result.stderr}")
if not IS_CONTROL:
    isolated_url = f"http://127.0.0.1:{cluster.get_api_port(ISOLATED_ID)}"
    cluster.run_command("task", "resolve", SITE, task_id, "picked", "--api", isolated_url)
cluster.end_partition()
require_condition(
    wait_until(lambda: cluster.list_quarantining_brains() == [ISOLATED_ID], 20),
    "the mistaken history was not quarantined within 20 s",
)
cluster.start_brains()
time.sleep(3)

advance_clocks(cluster, 31 * DAY_S)
print(cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst").stdout.strip())
cluster.submit_tasks("tote", 1, labels=["freezer"])
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.project = PROJECT
restore_backup(cluster, "north.backup")
cluster.start_arm(0, DELAYED_ARM)
resume_site(cluster)

task = cluster.get_task(task_id)
picked_count = read_site_status(cluster)["tasks"]["picked"]
finish_case(
    task["state"] == "queued" and picked_count == 1,
    f"the site counts {picked_count} picks for 1 moved item; the new task, which no arm can run,"
    f" has state={task['state']} and alarm={task['alarm']}",
)
