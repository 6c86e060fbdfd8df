"""An automatic retry waits 1 s, doubling with each earlier one (TASK-13). A higher priority must
not postpone it (TASK-17).

The only arm gives a task back 3 times, so its backoff is 4 s. A client then raises the waiting
task's priority every 3 s, for 24 s. The idle arm must get the task within 10 s. CASE_CONTROL=1
leaves the priority unchanged.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

ARM = """
    with open_runtime() as runtime:
        while True:
            output = run_stationary_tick(runtime)
            if output.pick_state == PickState.ASSIGNED and output.task.attempt <= 3:
                runtime.report_outcome(PickOutcome.FAILED)
"""

cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0, ARM)
[task_id] = cluster.submit_tasks("task", 1)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["returned_attempts"] == 3, 20),
    "the task was not returned 3 times",
)
start_time = time.monotonic()
for priority in range(1, 9):
    if is_assigned := wait_until(lambda: cluster.get_task(task_id)["attempt"] > 3, 3):
        break
    if not IS_CONTROL:
        cluster.call_api("POST", f"{SITE_PATH}/tasks/{task_id}/priority", {"priority": priority})
elapsed_s = time.monotonic() - start_time
finish_case(
    is_assigned and elapsed_s < 10,
    f"the task was {'assigned' if is_assigned else 'still queued'} {elapsed_s:.1f} s after its"
    " return, with a backoff of 4 s",
)
