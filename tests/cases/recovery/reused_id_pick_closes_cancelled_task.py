"""After a restore, the pick of a reused id must not close the earlier task (OPS-12, B3, B9).

The site has retention_days=2. The backup holds the task `tote` as queued. It is cancelled, and
three days later it is archived. A new task reuses the id, the arm picks it, and every replica is
lost. The operator restores the backup, and the arm reports with a complete journal. The client
resubmits its new task (step 5 of the checklist), and follows the instruction in the response.
Control input: the backup is taken after the cancellation.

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
cluster.enroll_robot(0)
require_condition(submit_order("tote", "old").status == 201, "the old task was refused")
if not IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.call_api("POST", f"{SITE_PATH}/tasks/tote/cancel")
if IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "north.backup")
advance_clocks(cluster, 3 * DAY_S)
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
require_condition(submit_order("tote", "new").status == 201, "the new task was refused")
start_suction_arms(cluster, 0)
wait_for_pick_count(1)

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
wait_for_pick_count(1)
response = submit_order("tote", "new")
detail = response.body.get("detail", "")
if "submit a new task with another id" in detail:
    submit_order("tote-renamed", "new")
resume_site(cluster)
wait_until(lambda: sum(count_executions(cluster).values()) > 1, 5)
execution_count = sum(count_executions(cluster).values())
task = cluster.get_task("tote")
finish_case(
    execution_count == 1 and (task["payload"] != {"order": "old"} or task["alarm"] is not None),
    f"{execution_count} executions of 1 task; the resubmission got {response.status} ({detail});"
    f" tote has state={task['state']}, payload={task['payload']} and alarm={task['alarm']}",
)
