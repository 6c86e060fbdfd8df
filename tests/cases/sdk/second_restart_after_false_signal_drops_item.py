"""Each of two restarts must keep the grip on a held item (SDK-18, SDK-25).

The gripper declares HOLDING_SIGNAL, which is false for 2 ticks after each start.

Control input: the signal is correct from the first tick.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import (
    GRIPPER_POLICY,
    GripperArm,
    carry_item,
    restart_runtime,
)

SENSOR = GripSensor(GripSensorType.HOLDING_SIGNAL, resolution=0.001, latency_s=0.05)


def measure_state(positions, velocities):
    is_driver_ready = IS_CONTROL or len(arm.history) >= 2
    arm.runtime.set_holding_signal(1, is_driver_ready and bool(arm.is_holding()))
    return arm.measure_state(positions, velocities)


with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    arm.measure = measure_state
    carry_item(cluster, arm, 0.04)
    restart_runtime(cluster, arm, SENSOR, 0)
    widths = restart_runtime(cluster, arm, SENSOR, 0)
finish_case(
    widths.max() < 0.002,
    f"after the restart, the widest command on the held item was {widths.max() * 1e3:.1f} mm",
)
