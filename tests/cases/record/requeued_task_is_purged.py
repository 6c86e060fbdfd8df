"""A task with an operator's resolution is never purged (OPS-17).

An operator requeues the task of a paused arm. The arm returns its unused permit, and then picks
the task. `ledger archive` runs 2 days later, with retention_days=1.

Control: the operator resolves the task as `failed`.
"""

import signal

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import DAY_S, add_task_settings, advance_clocks

ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        os.kill(os.getpid(), signal.SIGSTOP)
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = Cluster(3, settings={"permit_duration_s": 2})
add_task_settings(cluster, retention_days=1)
cluster.start_brains()
cluster.start_arm(0, ARM)
[task_id] = cluster.submit_tasks("task", 1)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "in_doubt", 20),
    "the task was not in doubt within 20 s",
)
resolution = "failed" if IS_CONTROL else "queued"
cluster.run_command("task", "resolve", SITE, task_id, resolution)
cluster.arms[0].send_signal(signal.SIGCONT)
cluster.wait_for_picks(cluster.submit_tasks("later", 1))
cluster.kill_arms()
advance_clocks(cluster, 2 * DAY_S)
cluster.run_command("ledger", "archive", SITE, cluster.directory / "north.jsonl.zst")
status = cluster.send_request("GET", f"{SITE_PATH}/tasks/{task_id}").status
finish_case(
    status == 200, f"after the archive, the task with resolution={resolution} gets status {status}"
)
