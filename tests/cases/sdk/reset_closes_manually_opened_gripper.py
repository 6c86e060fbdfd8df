"""reset_motion must not close fingers that an operator has opened fully (SDK-17).

The gripper declares WIDTH. The policy narrows it from 80 to 46 mm before the permit, as
docs/guides/picks.md allows, and grasps a 40 mm item. The loop stops until the permit has expired,
and an operator opens the fingers to 80 mm and removes the item. The controller calls reset_motion.
The policy's goal is 80 mm from then on.

Control input: the policy does not narrow the fingers before the permit.
"""

import time

from arm_harness import FOLLOW_GOAL_POLICY, GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import OPEN_WIDTH, GripperArm, follow_goal

SENSOR = GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.02)

with Cluster([SHOULDER, GRIPPER], FOLLOW_GOAL_POLICY.replace("zeros(1)", "zeros(2)")) as cluster:
    arm = GripperArm(cluster, SENSOR)
    cluster.wait_for_chunks()
    cluster.assign_task()
    follow_goal(cluster, arm, 0, OPEN_WIDTH if IS_CONTROL else 0.046, 2.5)
    assert IS_CONTROL or arm.positions[1] < 0.047, "the fingers did not narrow"
    cluster.obtain_permit()
    arm.item_width = 0.04
    follow_goal(cluster, arm, 0, 0, 2.5)
    assert arm.is_holding(), "the permitted grasp did not reach the item"
    time.sleep(4)
    arm.set_goal(0, OPEN_WIDTH)
    arm.runtime.reset_motion()
    output = arm.runtime.compute_command([0, OPEN_WIDTH], [0, 0])
finish_case(
    output.positions[1] > OPEN_WIDTH - 0.002,
    f"after the reset, empty fingers at 80 mm got a command of {output.positions[1] * 1e3:.1f} mm"
    f" in pick_state {output.pick_state.name}",
)
