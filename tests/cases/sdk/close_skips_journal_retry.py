"""close() must put a reported outcome in a journal that can be written again (SDK-23).

One journal write fails while the robot places an item, because of a file size limit that lasts for
0.6 s. The disk works again, and the brain is down, when the controller reports and closes. After a
restart the pick must be saved.

Control input: close() is called 1.5 s later.
"""

import resource

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import PickOutcome
from sdk_support import GRIPPER_POLICY, OPEN_WIDTH, GripperArm, follow_goal, start_gripper_runtime

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.item_width = 0.04
    follow_goal(cluster, arm, 0, 0, 1)
    follow_goal(cluster, arm, 0.5, 0, 1.5)
    size_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, size_limits[1]))
    arm.set_goal(0.5, OPEN_WIDTH)
    is_open = cluster.run_ticks(2, lambda: arm.positions[1] > 0.079)
    resource.setrlimit(resource.RLIMIT_FSIZE, size_limits)
    assert is_open and arm.runtime.get_status().has_journal_failed
    arm.item_width = 0
    cluster.process.kill()
    cluster.process.wait()
    assert arm.runtime.report_outcome(PickOutcome.PICKED)
    cluster.run_ticks(1.5 if IS_CONTROL else 0.05)
    arm.runtime.close()
    cluster.__enter__()
    arm.runtime = start_gripper_runtime(cluster, 0, None)
    arm.set_goal(0, OPEN_WIDTH)
    cluster.wait_for_chunks()
    cluster.run_ticks(3)
    state = cluster.client.get_task("task").state
finish_case(
    state == "picked",
    f"after PICKED and close() on a working disk, and a restart, the task is {state} "
    f"and the robot {arm.output.pick_state.name}",
)
