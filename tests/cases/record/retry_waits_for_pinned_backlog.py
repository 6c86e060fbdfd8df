"""A retry keeps its queue position, and runs once its backoff has ended (TASK-5, TASK-13).

Arm 1 works through a backlog of pinned tasks. Arm 0 gives a shared task back once, and is then
idle. With a backoff of 1 s, some arm must get that task within 20 s.

Control: arm 1 has no backlog.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster

ARM = """
    with open_runtime() as runtime:
        while True:
            output = run_stationary_tick(runtime)
            if output.pick_state == PickState.ASSIGNED:
                if (output.task.id, output.task.attempt) == ("shared-0", 1):
                    runtime.report_outcome(PickOutcome.FAILED)
                else:
                    runtime.request_permit()
            elif runtime.use_permit():
                for _ in range(100):
                    run_stationary_tick(runtime)
                runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = Cluster(3)
cluster.start_brains()
for robot_id in (0, 1):
    cluster.start_arm(robot_id, ARM)
cluster.wait_for_cloud_control()
if not IS_CONTROL:
    cluster.submit_tasks("pinned", 500, robot=1)
[task_id] = cluster.submit_tasks("shared", 1)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["returned_attempts"] == 1, 10),
    "the task was not returned within 10 s",
)
start_time = time.monotonic()
is_assigned = wait_until(lambda: cluster.get_task(task_id)["attempt"] > 1, 20)
elapsed_s = time.monotonic() - start_time
cluster.wait_for_picks(cluster.submit_tasks("low-priority", 3, priority=-5))
finish_case(
    is_assigned,
    f"the retry was {'assigned' if is_assigned else 'still queued'} after "
    f"{elapsed_s:.1f} s beside an idle arm; after the picks of 3 newer tasks with a lower "
    f"priority it had state={cluster.get_task(task_id)['state']}",
)
