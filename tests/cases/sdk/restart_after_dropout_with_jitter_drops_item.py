"""A restart must keep a grip although the width sensor had a fault before it (SDK-18, SDK-25).

A WIDTH sensor reads 0 for 300 ms after the permit. The goal then widens by 0.1 mm.

Control input: the width is always correct.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import (
    GRIPPER_POLICY,
    GripperArm,
    carry_item,
    follow_goal,
    restart_runtime,
    run_width_dropout,
)

SENSOR = GripSensor(GripSensorType.WIDTH, resolution=0.0002, latency_s=0.02)

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    carry_item(cluster, arm, 0.04)
    if not IS_CONTROL:
        run_width_dropout(cluster, arm, 0.3)
    follow_goal(cluster, arm, 0.5, 0.0001, 1)
    widths = restart_runtime(cluster, arm, SENSOR, 0)
finish_case(
    widths.max() < 0.002,
    f"after the restart, the widest command on the held item was {widths.max() * 1e3:.1f} mm",
)
