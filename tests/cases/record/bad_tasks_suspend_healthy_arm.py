"""Bad tasks alone must suspend no robot (TASK-15).

Arm 0 fails six grasps of two empty bins, which no arm ever picks. It then gives three other tasks
back without a grasp. Arm 1 misses each of those once, and picks it at the next attempt. No arm has
picked a task whose grasp arm 0 had failed.

Control: arm 1 picks the three tasks at its first attempt.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

FIRST_ARM = """
    with open_runtime() as runtime:
        while True:
            output = run_stationary_tick(runtime)
            if output.pick_state == PickState.ASSIGNED and output.task.id.startswith("distant"):
                runtime.report_outcome(PickOutcome.FAILED)
            elif output.pick_state == PickState.ASSIGNED:
                runtime.request_permit()
            elif output.pick_state == PickState.PERMITTED and runtime.use_permit():
                is_empty = output.task.id.startswith("empty")
                runtime.report_outcome(PickOutcome.FAILED if is_empty else PickOutcome.PICKED)
"""
SECOND_ARM = f"""
    missed_ids = set()
    with open_runtime() as runtime:
        while True:
            task = wait_for_permit(runtime)
            if runtime.use_permit():
                is_picked = {IS_CONTROL} or task.id in missed_ids
                missed_ids.add(task.id)
                runtime.report_outcome(PickOutcome.PICKED if is_picked else PickOutcome.FAILED)
"""

cluster = Cluster(3, settings={"max_returns": 20})
cluster.start_brains()
cluster.start_arm(0, FIRST_ARM)
cluster.submit_tasks("empty", 2)
require_condition(
    wait_until(lambda: all(task["retryable"] for task in cluster.read_tasks().values()), 25),
    "the tasks of the empty bins did not fail",
)
task_ids = cluster.submit_tasks("distant", 3)
require_condition(
    wait_until(lambda: all(cluster.get_task(name)["returned_attempts"] for name in task_ids), 10),
    "arm 0 did not give the tasks back",
)
cluster.start_arm(1, SECOND_ARM)
cluster.wait_for_picks(task_ids, 50)
time.sleep(1)

shared_failure_count = sum(
    attempt["robot"] == 0 and attempt["failure_reason"] == "grasp_failed"
    for task in cluster.read_tasks().values()
    if task["state"] == "picked"
    for attempt in task["attempts"]
)
robot = cluster.call_api("GET", f"{SITE_PATH}/robots/0")
finish_case(
    not robot["suspended"],
    f"arm 0 has suspended={robot['suspended']} and failed_grasps={robot['failed_grasps']}, of "
    f"which {shared_failure_count} were on tasks that another arm picked",
)
