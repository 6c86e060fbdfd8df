"""After a restore, each pick of a reused id must be counted (B9, OPS-12).

The site has retention_days=2. The backup holds `tote` as failed. It is archived, and a second task
with the id is picked and archived. A third one is picked. The operator restores the backup with all
records, and the arm reports with a complete journal. Control input: the backup holds it as queued.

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
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    read_site_status,
    restore_backup,
    wait_for_reports,
)

ARM = """
    with open_runtime() as runtime:
        for outcome in (PickOutcome.FAILED, PickOutcome.PICKED, PickOutcome.PICKED):
            wait_for_permit(runtime)
            assert runtime.use_permit()
            runtime.report_outcome(outcome)
        while True:
            run_stationary_tick(runtime)
"""

cluster = Cluster(
    3, settings={"permit_duration_s": 1, "max_attempts": 1}, project=get_released_project("0.4.0")
)
add_task_settings(cluster, retention_days=2, max_permit_duration_s=1)
cluster.start_brains()
cluster.enroll_robot(0)
for index, state in enumerate(("failed", "picked", "picked")):
    if index > 0:
        advance_clocks(cluster, 3 * index * DAY_S)
        cluster.wait_for_cloud_control()
        cluster.run_command("ledger", "archive", SITE, f"north-{index}.jsonl.zst")
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "tote", "payload": {"order": index}})
    if index == 0:
        cluster.run_command("ledger", "backup", SITE, "queued.backup")
        cluster.start_arm(0, ARM)
    require_condition(
        wait_until(lambda state=state: cluster.get_task("tote")["state"] == state, 20),
        f"the task did not reach state={state}",
    )
    if index == 0:
        cluster.run_command("ledger", "backup", SITE, "failed.backup")
    time.sleep(1)

cluster.project = PROJECT
restore_backup(cluster, "queued.backup" if IS_CONTROL else "failed.backup")
wait_for_reports(cluster)
pick_count = read_site_status(cluster)["tasks"]["picked"]
finish_case(
    pick_count == 2,
    f"the site counts {pick_count} of 2 picks; alarm={cluster.get_task('tote')['alarm']}",
)
