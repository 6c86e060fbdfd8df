"""An erased attempt with an unknown outcome must not vanish (OPS-12, B9).

After a backup, an arm moves a task's item and loses power before its report. The site is restored,
so the task is queued again. While the arm is off, a client cancels the task. The arm then returns
with its intact journal, before `ledger resume`, and reports that the outcome is unknown. No robot
is accepted as unreported.

Control: the client's cancellation follows the arm's report.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    add_task_settings,
    count_executions,
    read_site_status,
    restore_backup,
    resume_site,
    wait_for_reports,
)

ARM = """
    with open_runtime() as runtime:
        while True:
            output = run_stationary_tick(runtime)
            if output.pick_state == PickState.INTERRUPTED:
                runtime.settle_attempt(PickOutcome.UNKNOWN)
            elif output.pick_state == PickState.ASSIGNED:
                runtime.request_permit()
            elif output.pick_state == PickState.PERMITTED and runtime.use_permit():
                with open("executed_picks.txt", "a") as record_file:
                    record_file.write(f"{output.task.id}\\n")
                time.sleep(0.3)
                os.kill(os.getpid(), signal.SIGKILL)
"""


def cancel_task():
    response = cluster.send_request("POST", f"{SITE_PATH}/tasks/tote-0/cancel")
    return response.status in (200, 409) and response.status


cluster = Cluster(3, settings={"permit_duration_s": 2})
add_task_settings(cluster, max_permit_duration_s=2)
cluster.start_brains()
cluster.enroll_robot(0)
cluster.submit_tasks("tote", 1)
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.start_arm(0, ARM)
require_condition(wait_until(lambda: cluster.arms[0].poll(), 20), "the arm did not pick")
restore_backup(cluster, "north.backup")

cancel_status = None if IS_CONTROL else wait_until(cancel_task, 15, 0.3)
cluster.start_arm(0, ARM)
wait_for_reports(cluster)
cancel_status = cancel_status or wait_until(cancel_task, 15, 0.3)
resume_site(cluster)
time.sleep(3)

task = cluster.get_task("tote-0")
event_types = [event["type"] for event in cluster.call_api("GET", f"{SITE_PATH}/events")["events"]]
finish_case(
    task["state"] == "in_doubt" or task["alarm"] is not None,
    f"{count_executions(cluster)['tote-0']} item moved; the cancellation got {cancel_status}; "
    f"state={task['state']}, alarm={task['alarm']}, {len(task['attempts'])} attempts, "
    f"events={event_types}, picked={read_site_status(cluster)['tasks']['picked']}",
)
