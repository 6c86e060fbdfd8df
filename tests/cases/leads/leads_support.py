"""Shared by the cases on recovery records: an arm that leaves a task in doubt, and checklist
steps."""

from case_harness import require_condition, wait_until
from cluster_harness import SITE
from recovery_support import read_site_status

# Moves one item, and cannot tell whether the pick succeeded.
UNSURE_ARM = """
    with open_runtime() as runtime:
        task = wait_for_permit(runtime)
        runtime.use_permit()
        with open("executed_picks.txt", "a") as record_file:
            record_file.write(f"{task.id}\\n")
        runtime.report_outcome(PickOutcome.UNKNOWN)
        for _ in range(200):
            run_stationary_tick(runtime)
"""


def wait_for_state(cluster, task_id, state):
    require_condition(
        wait_until(lambda: cluster.get_task(task_id)["state"] == state, 20),
        f"task {task_id} did not become {state} within 20 s",
    )


def create_resolved_pick(cluster, prefix):
    """Robot 0 leaves a new task in doubt, and an operator resolves it as `picked`. Returns its
    id."""
    (task_id,) = cluster.submit_tasks(prefix, 1)
    cluster.start_arm(0, UNSURE_ARM)
    wait_for_state(cluster, task_id, "in_doubt")
    cluster.arms.pop(0).wait()
    cluster.run_command("task", "resolve", SITE, task_id, "picked")
    return task_id


def wait_for_any_report(cluster, timeout_s=20):
    """Waits until no robot is listed as `no_report`. Returns the robots that remain listed."""
    require_condition(
        wait_until(
            lambda: all(
                robot["reason"] != "no_report"
                for robot in read_site_status(cluster)["hold"]["robots"]
            ),
            timeout_s,
        ),
        f"a robot did not report within {timeout_s} s",
    )
    return read_site_status(cluster)["hold"]["robots"]
