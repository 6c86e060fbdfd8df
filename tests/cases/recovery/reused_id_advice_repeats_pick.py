"""After a restore, the resubmission of a reported pick must not run it again (OPS-12, B3).

The site has retention_days=2. The backup holds the task `tote` as queued. Arm 0 picks it, and three
days later it is archived. A new task reuses the id, arm 1 picks it, and every replica is lost. The
operator restores the backup, and both arms report, arm 1 first. The client resubmits its new task
(step 5 of the checklist), and follows the instruction in the response.
Control input: arm 0 reports first.

Release 0.4.0, which reused ids, runs the site until the last restore.
"""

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
    start_suction_arms,
)


def submit_order(task_id, order):
    body = {"id": task_id, "payload": {"order": order}}
    return cluster.send_request("POST", f"{SITE_PATH}/tasks", body)


def wait_for_pick_count(pick_count):
    require_condition(
        wait_until(lambda: read_site_status(cluster)["tasks"]["picked"] == pick_count, 20),
        f"the site did not count {pick_count} picks",
    )


cluster = Cluster(3, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
for robot_id in (0, 1):
    cluster.enroll_robot(robot_id)
require_condition(submit_order("tote", "old").status == 201, "the old task was refused")
cluster.run_command("ledger", "backup", SITE, "north.backup")
start_suction_arms(cluster, 0)
wait_for_pick_count(1)
advance_clocks(cluster, 3 * DAY_S)
cluster.wait_for_cloud_control()
cluster.kill_arms()
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
require_condition(submit_order("tote", "new").status == 201, "the new task was refused")
start_suction_arms(cluster, 1)
wait_for_pick_count(2)
cluster.kill_brains()
cluster.kill_arms()

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
for report_count, robot_id in enumerate((0, 1) if IS_CONTROL else (1, 0), 1):
    start_suction_arms(cluster, robot_id)
    wait_for_pick_count(report_count)
response = submit_order("tote", "new")
detail = response.body.get("detail", "")
if "submit a new task with another id" in detail:
    submit_order("tote-renamed", "new")
resume_site(cluster)
wait_until(lambda: sum(count_executions(cluster).values()) > 2, 5)
execution_count = sum(count_executions(cluster).values())
task = cluster.get_task("tote")
finish_case(
    execution_count == 2 and task["payload"] == {"order": "new"},
    f"{execution_count} executions of 2 tasks; the resubmission got {response.status} ({detail});"
    f" tote has payload={task['payload']}, assigned_robot={task['assigned_robot']} and"
    f" alarm={task['alarm']}",
)
