"""A restart must not close open fingers without a permit (SDK-17).

The gripper declares NONE. Its driver echoes the command, but passes 0 in its first tick. The
fingers close to 35 mm and reopen to 80 mm, the permit expires, and the controller restarts.

Control input: the driver passes the command in its first tick too.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import (
    GRIPPER_POLICY,
    GripperArm,
    OPEN_WIDTH,
    carry_item,
    follow_goal,
    restart_runtime,
)

SENSOR = GripSensor(GripSensorType.NONE)


def measure_state(positions, velocities):
    return [positions[0], positions[1] if arm.history or IS_CONTROL else 0], velocities


with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    arm.measure = measure_state
    carry_item(cluster, arm, 0.04, closed_width=0.035)
    follow_goal(cluster, arm, 0.5, OPEN_WIDTH, 2)
    assert arm.positions[1] > 0.079, "the fingers did not reopen"
    widths = restart_runtime(cluster, arm, SENSOR, OPEN_WIDTH)
finish_case(
    widths.min() > 0.078,
    f"after the restart, open fingers got a command of {widths.min() * 1e3:.1f} mm",
)
