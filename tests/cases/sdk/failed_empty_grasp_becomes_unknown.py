"""FAILED for empty fingers at rest must queue the task again (SDK-22, docs/guides/picks.md).

The gripper declares no sensor. Its finger pads meet at a measured width of 2 mm, with a command of
0. The controller reports FAILED 300 ms after the command has stopped. FAILED becomes UNKNOWN only
during a closing: if the command has reached a new narrowest width of its grasp in the last 100 ms.

Control input: the pads meet at 1 mm.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import PickOutcome
from sdk_support import GRIPPER_POLICY, GripperArm

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.runtime.set_accepting_tasks(False)
    arm.item_width = 0.001 if IS_CONTROL else 0.002
    arm.set_goal(0, 0)
    assert cluster.run_ticks(3, lambda: arm.positions[1] < 1e-5), "the fingers did not close"
    cluster.run_ticks(0.3)
    assert arm.runtime.report_outcome(PickOutcome.FAILED)
    cluster.run_ticks(2)
    state = cluster.client.get_task("task").state
finish_case(state == "queued", f"after FAILED with empty fingers at rest, the task is {state}")
