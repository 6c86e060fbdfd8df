"""The instruction in a 409 after a restore must not make a task run twice (OPS-10, OPS-12, B3).

The site has retention_days=2, and has never purged. The backup holds `tote` as queued. Every
replica is lost, and is restored three days later. The arm reports with a complete journal. The
client submits its unfinished tasks again (step 5 of the checklist), and follows the response.
Control input: the restore is one day later.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    count_executions,
    restore_backup,
    resume_site,
    start_suction_arms,
    wait_for_reports,
)


def submit_order(task_id):
    body = {"id": task_id, "payload": {"order": 1}}
    return cluster.send_request("POST", f"{SITE_PATH}/tasks", body)


cluster = Cluster(3)
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_cloud_control()
time.sleep(2)  # A kill before the first boot is on disk would leave an incomplete journal.
cluster.kill_arms()
require_condition(submit_order("tote").status == 201, "the task was refused")
cluster.run_command("ledger", "backup", SITE, "north.backup")
advance_clocks(cluster, (1 if IS_CONTROL else 3) * DAY_S)
restore_backup(cluster, "north.backup")
start_suction_arms(cluster, 0)
wait_for_reports(cluster)
response = submit_order("tote")
detail = response.body.get("detail", "")
has_not_run = not cluster.get_task("tote")["attempts"]
if "another id" in detail and has_not_run:
    if "cancel" in detail:
        cluster.call_api("POST", f"{SITE_PATH}/tasks/tote/cancel")
    submit_order("tote-renamed")
resume_site(cluster)
wait_until(lambda: sum(count_executions(cluster).values()) > 1, 8)
executions = dict(count_executions(cluster))
finish_case(
    sum(executions.values()) == 1,
    f"executions={executions}; the resubmission got {response.status} ({detail})",
)
