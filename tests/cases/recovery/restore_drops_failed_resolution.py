"""A restore must repeat a resolution as failed of a task that a late report had reopened.

docs/operations/ledger_operations.md: `picked` and `failed` are repeated from the records. An arm
moves a task's item after a backup, and loses power. After the restore, the operator cancels the
task, accepts the arm as unreported, and takes a new backup. The arm returns and reports an unknown
outcome, and the operator resolves the doubt as failed. The new backup is then restored, and the arm
reports again. The task must be failed or in doubt: `cancelled` says that its item has not moved.

Control: the new backup is taken after the resolution.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import add_task_settings, restore_backup, resume_site

TASK_PATH = f"{SITE_PATH}/tasks/tote-0"
ARM = """
    with open_runtime() as runtime:
        while True:
            output = run_stationary_tick(runtime)
            if output.pick_state == PickState.INTERRUPTED:
                runtime.settle_attempt(PickOutcome.UNKNOWN)
            elif output.pick_state == PickState.ASSIGNED:
                runtime.request_permit()
            elif output.pick_state == PickState.PERMITTED and runtime.use_permit():
                time.sleep(0.3)
                os.kill(os.getpid(), signal.SIGKILL)
"""

cluster = Cluster(3, settings={"permit_duration_s": 2})
add_task_settings(cluster, max_permit_duration_s=2)
cluster.start_brains()
cluster.enroll_robot(0)
cluster.submit_tasks("tote", 1)
cluster.run_command("ledger", "backup", SITE, "first.backup")
cluster.start_arm(0, ARM)
require_condition(wait_until(lambda: cluster.arms[0].poll(), 20), "the arm did not pick")

restore_backup(cluster, "first.backup")
cluster.call_api("POST", f"{TASK_PATH}/cancel")
cluster.run_command("ledger", "resume", SITE, "--accept-unreported", 0)
if not IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "second.backup")
cluster.start_arm(0, ARM)
require_condition(
    wait_until(lambda: cluster.get_task("tote-0")["state"] == "in_doubt", 20),
    "the arm's report did not put the task in doubt",
)
attempt = cluster.get_task("tote-0")["attempt"]
cluster.call_api("POST", f"{TASK_PATH}/resolve", {"resolution": "failed", "attempt": attempt})
if IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "second.backup")
time.sleep(1)
cluster.kill_arms()

restore_backup(cluster, "second.backup")
cluster.start_arm(0, ARM)
resume_site(cluster)
time.sleep(1)
task = cluster.get_task("tote-0")
finish_case(
    task["state"] in ("failed", "in_doubt"),
    f"state={task['state']}, alarm={task['alarm']}, {len(task['attempts'])} attempts",
)
