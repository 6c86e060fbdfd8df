"""Following the runbook and the recovery checklist must not pick one order twice (B9;
tests/audit/README.md: one final state).

A task is queued in the backup. It then ends `failed` after three failed grasps. As
docs/operations/runbook.md advises, the bin is corrected and the work is submitted under a new id,
which is picked. After a restore the operator follows the checklist, whose step 5 names only
cancelled tasks. The failed task must not run, or step 5 must name failed tasks. Control input: the
failed task is retried under its own id, which is the runbook's other advice.
"""

import re
import time

from case_harness import IS_CONTROL, PROJECT, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster
from leads_support import wait_for_state
from recovery_support import (
    count_executions,
    restore_backup,
    resume_site,
    start_suction_arms,
    wait_for_reports,
)

FAILING_ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.FAILED)
"""

cluster = Cluster(3)
cluster.start_brains()
cluster.enroll_robot(0)
(task_id,) = cluster.submit_tasks("order", 1)
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.start_arm(0, FAILING_ARM)
wait_for_state(cluster, task_id, "failed")
time.sleep(0.5)
cluster.kill_arms()
start_suction_arms(cluster, 0)
if IS_CONTROL:
    cluster.call_api(
        "POST",
        f"{SITE_PATH}/tasks/{task_id}/retry",
        {"attempt": cluster.get_task(task_id)["attempt"]},
    )
prefix = "order" if IS_CONTROL else "order-again"
cluster.wait_for_picks(cluster.submit_tasks(prefix, 1))

restore_backup(cluster, "north.backup")
wait_for_reports(cluster)
cluster.submit_tasks(prefix, 1)
checklist_step = re.search(
    r"(?s)\*\*Repeat what clients did.*?\n\d\. ",
    (PROJECT.directory / "docs/operations/ledger_operations.md").read_text(),
)
if checklist_step and "failed" in checklist_step[0]:
    cluster.send_request("POST", f"{SITE_PATH}/tasks/{task_id}/cancel")
resume_site(cluster)
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
moved_count = sum(
    count for name, count in count_executions(cluster).items() if name.startswith("order")
)
task = cluster.get_task(task_id)
finish_case(
    moved_count == 1,
    f"{moved_count} items moved for 1 order; the task that had failed is {task['state']},"
    f" alarm={task['alarm']}",
)
