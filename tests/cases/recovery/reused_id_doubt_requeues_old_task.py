"""After a restore, a task whose pick was reported must not run again (OPS-10, OPS-12, B3).

The site has retention_days=2. The backup holds the task `tote` as queued. Arm 0 picks it, and three
days later it is archived. A new task reuses the id; arm 1 moves no item and reports an unknown
outcome. Every replica is lost. The operator restores the backup, and both arms report, arm 1 first.
The client resubmits the new task, and the operator resumes and truthfully requeues the doubt.
Control input: arm 0 reports first.

Release 0.4.0, which reused ids, runs the site until the last restore.
"""

import json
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
    count_executions,
    read_site_status,
    restore_backup,
    resume_site,
)

ARM = """
    with open_runtime() as runtime:
        while True:
            task = wait_for_permit(runtime)
            if not runtime.use_permit():
                continue
            if os.path.exists("report_unknown"):
                runtime.report_outcome(PickOutcome.UNKNOWN)
                continue
            with open("executed_picks.txt", "a") as record_file:
                record_file.write("old\\n" if "old" in str(task.payload) else "new\\n")
            runtime.report_outcome(PickOutcome.PICKED)
"""


def submit_order(order):
    body = {"id": "tote", "payload": {"order": order}}
    return cluster.send_request("POST", f"{SITE_PATH}/tasks", body)


def wait_for_state(state):
    require_condition(
        wait_until(lambda: cluster.get_task("tote")["state"] == state, 20),
        f"the task did not reach state={state}",
    )


cluster = Cluster(3, settings={"permit_duration_s": 1}, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=2, max_permit_duration_s=1)
cluster.start_brains()
for robot_id in (0, 1):
    cluster.enroll_robot(robot_id)
require_condition(submit_order("old").status == 201, "the old task was refused")
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.start_arm(0, ARM)
wait_for_state("picked")
advance_clocks(cluster, 3 * DAY_S)
cluster.wait_for_cloud_control()
cluster.kill_arms()
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
require_condition(submit_order("new").status == 201, "the new task was refused")
(cluster.directory / "report_unknown").touch()
cluster.start_arm(1, ARM)
wait_for_state("in_doubt")
time.sleep(1)
cluster.kill_brains()
cluster.kill_arms()
(cluster.directory / "report_unknown").unlink()

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
for unreported_count, robot_id in zip((1, 0), (0, 1) if IS_CONTROL else (1, 0)):
    cluster.start_arm(robot_id, ARM)
    require_condition(
        wait_until(lambda: read_site_status(cluster)["unreported_robots"] == unreported_count, 20),
        f"robot={robot_id} did not report",
    )
response = submit_order("new")
resume_site(cluster)
task = cluster.get_task("tote")
require_condition(task["state"] == "in_doubt", f"the task is not in doubt: {task}")
cluster.call_api(
    "POST", f"{SITE_PATH}/tasks/tote/resolve", {"resolution": "queued", "attempt": task["attempt"]}
)
wait_for_state("picked")
executions = count_executions(cluster)
finish_case(
    executions == {"old": 1, "new": 1},
    f"executions: {json.dumps(executions)}; the resubmission got {response.status}; the doubt had"
    f" payload={task['payload']}; alarm={cluster.get_task('tote')['alarm']}",
)
