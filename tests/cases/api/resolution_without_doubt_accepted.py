"""A resolution of an attempt that was never in doubt must get 409 (TASK-9, TASK-16, SEC-12).

A robot reports a failed grasp, which fails the task. An operator then resolves that attempt as
failed. If that is confirmed, a retry of the task must get 409.

Control: the resolution is picked.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(1)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("task", 1)
cluster.start_arm(
    0,
    """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            runtime.report_outcome(PickOutcome.FAILED)
""",
)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "failed", 40),
    "the task did not fail within 40 s",
)
cluster.kill_arms()
task = cluster.get_task(task_id)
require_condition(
    not any(attempt["doubt_reason"] for attempt in task["attempts"]),
    f"an attempt was in doubt: {task}",
)
task_path = f"{SITE_PATH}/tasks/{task_id}"
resolution = cluster.send_request(
    "POST",
    f"{task_path}/resolve",
    {"attempt": task["attempt"], "resolution": "picked" if IS_CONTROL else "failed"},
)
is_audited = "resolve" in str(cluster.call_api("GET", f"{SITE_PATH}/audit"))
retry = cluster.send_request("POST", f"{task_path}/retry", {"attempt": task["attempt"]})
finish_case(
    resolution.status == 409,
    f"the resolution got {resolution.status} (audited: {is_audited}); a retry then got "
    f"{retry.status}, and the task is {cluster.get_task(task_id)['state']}",
)
