"""Repeating `task retry` must change nothing, even after a new failure (TASK-16, API-2).

The repetition may be refused, as a repeated `task resolve ... queued` is. CASE_CONTROL=1 repeats
the HTTP request.
"""

from api_support import PICKING_ARM
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster


def wait_for_failure(attempt):
    require_condition(
        wait_until(
            lambda: (task := cluster.get_task(task_id))["state"] == "failed"
            and task["attempt"] == attempt,
            20,
        ),
        f"attempt {attempt} has not failed after 20 s",
    )


def retry_task():
    if IS_CONTROL:
        cluster.call_api("POST", f"{SITE_PATH}/tasks/{task_id}/retry", {"attempt": 1})
    else:
        cluster.run_command("task", "retry", SITE, task_id, check=False)


cluster = Cluster(1, settings={"max_attempts": 1})
cluster.start_brains()
[task_id] = cluster.submit_tasks("task", 1)
cluster.start_arm(0, PICKING_ARM.replace("PickOutcome.PICKED", "PickOutcome.FAILED"))
wait_for_failure(1)
retry_task()
wait_for_failure(2)
retry_task()
retry_count = cluster.get_task(task_id)["retries"]
finish_case(
    retry_count == 1,
    f"after a retry and its repetition the task has retries={retry_count} (expected 1)",
)
