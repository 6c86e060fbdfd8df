"""A resolution needs an attempt in doubt, and one as `failed` prevents a retry (TASK-9, TASK-16).

A task's only allowed grasp is in doubt, because its arm is paused. The arm returns and reports a
failed grasp, just before the operator resolves the attempt as `failed`. The resolution must get
409, or else take effect.

Control: the arm stays paused until the resolution.
"""

import signal

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        assert runtime.use_permit()
        os.kill(os.getpid(), signal.SIGSTOP)
        runtime.report_outcome(PickOutcome.FAILED)
        while True:
            run_stationary_tick(runtime)
"""


def wait_for_state(state):
    require_condition(
        wait_until(lambda: cluster.get_task(task_id)["state"] == state, 20),
        f"the task did not reach state={state} within 20 s",
    )


cluster = Cluster(3, settings={"max_attempts": 1})
cluster.start_brains()
cluster.start_arm(0, ARM)
[task_id] = cluster.submit_tasks("task", 1)
task_path = f"{SITE_PATH}/tasks/{task_id}"
wait_for_state("in_doubt")
if not IS_CONTROL:
    cluster.arms[0].send_signal(signal.SIGCONT)
    wait_for_state("failed")
resolve_status = cluster.send_request(
    "POST", f"{task_path}/resolve", {"resolution": "failed", "attempt": 1}
).status
resolution = cluster.get_task(task_id)["attempts"][0]["resolution"]
retry_status = cluster.send_request("POST", f"{task_path}/retry", {"attempt": 1}).status
finish_case(
    (resolve_status, retry_status) in ((409, 200), (200, 409)),
    f"the resolution got status {resolve_status}, the attempt has resolution={resolution}, "
    f"and a retry then got status {retry_status}",
)
