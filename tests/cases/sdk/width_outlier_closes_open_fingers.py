"""A restart must not close fingers that are back at the width from which they closed (SDK-17).

docs/guides/picks.md, "Resets and restarts". The fingers close from 80 mm onto a 40 mm item. The
controller stops, an operator opens the fingers fully and removes the item, and the controller
starts again. The WIDTH sensor declares a resolution of 1 mm. One sample before the grasp read 80.9
mm.

Control: that sample is exact.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import GRIPPER_POLICY, OPEN_WIDTH, GripperArm, follow_goal, start_gripper_runtime

SENSOR = GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.17)
SAMPLE_ERROR = 0 if IS_CONTROL else 0.0009

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.measure = lambda positions, velocities: (positions + [0, SAMPLE_ERROR], velocities)
    cluster.run_ticks(1, lambda: True)
    arm.measure = arm.measure_state
    cluster.run_ticks(0.3)
    arm.item_width = 0.04
    follow_goal(cluster, arm, 0, 0, 2.5)
    assert arm.is_holding(), "the permitted grasp did not reach the item"
    arm.runtime.close()
    arm.item_width = 0
    arm.positions, arm.velocities = np.array([0, OPEN_WIDTH]), np.zeros(2)
    arm.history.clear()
    arm.runtime = start_gripper_runtime(cluster, 0, SENSOR)
    follow_goal(cluster, arm, 0, OPEN_WIDTH, 1)
    first_width, state = arm.get_commands(1)[0], arm.history[0][1].pick_state
finish_case(
    first_width > 0.075,
    "with open, empty fingers measured at 80 mm, the first command "
    f"after the restart was {first_width * 1e3:.1f} mm ({state.name})",
)
