"""A reset must not close fingers that are back at the width from which they closed (SDK-17).

docs/guides/picks.md, "Resets and restarts". The gripper has an exact WIDTH sensor. After the
permit, the policy narrows the fingers from 80 to 60 mm, approaches, and closes them onto a 30 mm
item. During a stop an operator opens them to 70 mm and removes the item. The controller calls
reset_motion.

Control: the permit is requested after the narrowing.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, PickOutcome
from sdk_support import GRIPPER_POLICY, GripperArm, follow_goal

SENSOR = GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.02)

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY, settings={"permit_duration_s": 10}) as cluster:
    arm = GripperArm(cluster, SENSOR)
    cluster.wait_for_chunks()
    cluster.assign_task()
    if not IS_CONTROL:
        cluster.obtain_permit()
    follow_goal(cluster, arm, 0.3, 0.06, 2.5)
    assert abs(arm.positions[1] - 0.06) < 0.002, f"the fingers narrowed to {arm.positions[1]} m"
    if IS_CONTROL:
        cluster.obtain_permit()
    arm.item_width = 0.03
    follow_goal(cluster, arm, 0.3, 0, 2.5)
    assert arm.is_holding(), "the permitted grasp did not reach the item"
    assert arm.runtime.report_outcome(PickOutcome.UNKNOWN)
    cluster.run_ticks(0.5)
    arm.item_width = 0
    arm.positions, arm.velocities = np.array([arm.positions[0], 0.07]), np.zeros(2)
    arm.history.clear()
    arm.runtime.reset_motion()
    follow_goal(cluster, arm, 0.3, 0.07, 1)
    first_width, state = arm.get_commands(1)[0], arm.history[0][1].pick_state
finish_case(
    first_width > 0.065,
    "with empty fingers measured at 70 mm, the first command after "
    f"the reset was {first_width * 1e3:.1f} mm ({state.name})",
)
