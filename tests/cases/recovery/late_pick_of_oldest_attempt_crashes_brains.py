"""A late pick must be saved however many attempts its task has had since (B3, B9).

Arm 0 picks the item and is paused before it reports. The operator requeues the doubt. Arm 1 finds
no item in 31 attempts, and is assigned the task once more. Then arm 0 reports its pick.
Control input: 30 failed attempts.
"""

import signal
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster
from recovery_support import add_task_settings

PAUSING_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        assert runtime.use_permit()
        os.kill(os.getpid(), signal.SIGSTOP)
        runtime.report_outcome(PickOutcome.PICKED)
        while True:
            run_stationary_tick(runtime)
"""
FAILING_ARM = """
    with open_runtime() as runtime:
        for _ in range({failure_count}):
            wait_for_permit(runtime)
            runtime.use_permit()
            runtime.report_outcome(PickOutcome.FAILED)
        while True:
            run_stationary_tick(runtime)
"""


def wait_for_state(state):
    require_condition(
        wait_until(lambda: cluster.get_task("tote-0")["state"] == state, 30),
        f"the task did not reach state={state}",
    )
    return cluster.get_task("tote-0")


failure_count = 30 if IS_CONTROL else 31
cluster = Cluster(3, settings={"permit_duration_s": 1, "max_attempts": 1})
add_task_settings(cluster, max_permit_duration_s=1)
cluster.start_brains()
cluster.submit_tasks("tote", 1)
cluster.start_arm(0, PAUSING_ARM)
task = wait_for_state("in_doubt")
path = f"{SITE_PATH}/tasks/tote-0"
cluster.call_api("POST", f"{path}/resolve", {"resolution": "queued", "attempt": task["attempt"]})
cluster.start_arm(1, FAILING_ARM.format(failure_count=failure_count))
for _ in range(failure_count):
    task = wait_for_state("failed")
    cluster.call_api("POST", f"{path}/retry", {"attempt": task["attempt"]})
wait_for_state("assigned")
cluster.arms[0].send_signal(signal.SIGCONT)
time.sleep(6)
exit_statuses = [process.poll() for process in cluster.brains.values()]
response = cluster.send_request("GET", path)
state = response.body.get("state") if response.body else None
finish_case(
    exit_statuses == [None] * 3 and state == "picked",
    f"the brains' exit statuses are {exit_statuses}; the task has state={state}",
)
