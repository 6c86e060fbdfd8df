"""A restart must keep a grip although the width sensor had a fault before it (SDK-18, SDK-25).

An undeclared sensor reads 0 for one tick while the fingers hold a 74 mm item.

Control input: the width is always correct.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import (
    GRIPPER_POLICY,
    GripperArm,
    carry_item,
    restart_runtime,
    run_width_dropout,
)

SENSOR = GripSensor(GripSensorType.UNDECLARED)

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    carry_item(cluster, arm, 0.074)
    if not IS_CONTROL:
        run_width_dropout(cluster, arm, 0)
    widths = restart_runtime(cluster, arm, SENSOR, 0)
finish_case(
    widths.max() < 0.002,
    f"after the restart, the widest command on the held item was {widths.max() * 1e3:.1f} mm",
)
