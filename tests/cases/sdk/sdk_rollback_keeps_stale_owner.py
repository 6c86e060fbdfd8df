"""A journaled pick must reach the ledger across an upgrade of the SDK (SDK-23).

A computer runs once as robot 0 with this SDK. With the SDK rolled back to 0.3.0, it works as robot
1, and journals a pick while the brains are down. It then starts as robot 1 with this SDK.

Control input: the run as robot 0 uses the SDK of 0.3.0 too.
"""

from case_harness import (
    IS_CONTROL,
    PROJECT,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import Cluster
from recovery_support import SUCTION_ARM

RELEASED_PROJECT = get_released_project("0.3.0")
OFFLINE_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        open("has_permit", "w").close()
        while not os.path.exists("is_offline"):
            run_stationary_tick(runtime)
        assert runtime.report_outcome(PickOutcome.PICKED)
"""


def start_arm(project, robot_id, program):
    cluster.enroll_robot(robot_id)
    cluster.project = project
    cluster.start_arm(robot_id, program)
    cluster.project = PROJECT


cluster = Cluster(3)
cluster.start_brains()
start_arm(RELEASED_PROJECT if IS_CONTROL else PROJECT, 0, SUCTION_ARM)
cluster.wait_for_cloud_control()
cluster.kill_arms()
(cluster.directory / "journal-0").rename(cluster.directory / "journal-1")
start_arm(RELEASED_PROJECT, 1, OFFLINE_ARM)
(task_id,) = cluster.submit_tasks("order", 1, robot=1)
require_condition(wait_until((cluster.directory / "has_permit").exists, 20), "no permit in 20 s")
cluster.kill_brains()
(cluster.directory / "is_offline").touch()
require_condition(cluster.arms.pop(1).wait() == 0, "the arm did not journal its pick")
cluster.start_brains()
start_arm(PROJECT, 1, SUCTION_ARM)
cluster.wait_for_cloud_control()
wait_until(lambda: cluster.get_task(task_id)["state"] == "picked", 8)
state = cluster.get_task(task_id)["state"]
finish_case(
    state == "picked",
    f"the task is {state} after robot 1 has returned with its journal; the feed has"
    f" {len(cluster.read_picks())} of 1 picks",
)
