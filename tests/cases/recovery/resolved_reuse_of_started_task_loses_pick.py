"""After a restore, both picks of a reused id must be counted and delivered (B9, OPS-14, OPS-15).

The site has retention_days=2. The backup holds `tote` as started. The arm picks it, a consumer
reads the pick, and three days later it is archived. A new task reuses the id, the arm reports an
unknown outcome, and the operator resolves it as picked. The operator restores the backup with all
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
        for outcome in (PickOutcome.PICKED, PickOutcome.UNKNOWN):
            wait_for_permit(runtime)
            assert runtime.use_permit()
            while not os.path.exists("north.backup"):
                run_stationary_tick(runtime)
            runtime.report_outcome(outcome)
        while True:
            run_stationary_tick(runtime)
"""


def submit_order(order):
    body = {"id": "tote", "payload": {"order": order}}
    status = cluster.send_request("POST", f"{SITE_PATH}/tasks", body).status
    require_condition(status == 201, f"the submission got status={status}")


def wait_for_state(state):
    require_condition(
        wait_until(lambda: cluster.get_task("tote")["state"] == state, 20),
        f"the task did not reach state={state}",
    )


cluster = Cluster(3, settings={"permit_duration_s": 1}, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=2, max_permit_duration_s=1)
cluster.start_brains()
cluster.enroll_robot(0)
submit_order("old")
if not IS_CONTROL:
    cluster.start_arm(0, ARM)
    wait_for_state("started")
cluster.run_command("ledger", "backup", SITE, "north.backup")
if IS_CONTROL:
    cluster.start_arm(0, ARM)
wait_for_state("picked")
cursor = cluster.call_api("GET", f"{SITE_PATH}/picks?after=0")["next"]
advance_clocks(cluster, 3 * DAY_S)
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
submit_order("new")
wait_for_state("in_doubt")
attempt = cluster.get_task("tote")["attempt"]
cluster.call_api(
    "POST", f"{SITE_PATH}/tasks/tote/resolve", {"resolution": "picked", "attempt": attempt}
)
time.sleep(1.5)
require_condition(read_site_status(cluster)["tasks"]["picked"] == 2, "the site lacks 2 picks")

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
wait_for_reports(cluster)
result = cluster.run_command("ledger", "resume", SITE, check=False)
pick_count = read_site_status(cluster)["tasks"]["picked"]
unread_count = len(cluster.read_picks(cursor))
finish_case(
    pick_count == 2 and unread_count == 1,
    f"the site counts {pick_count} of 2 picks; the consumer gets {unread_count} of 1 unread picks;"
    f" alarm={cluster.get_task('tote')['alarm']}; the resume had exit status {result.returncode}",
)
