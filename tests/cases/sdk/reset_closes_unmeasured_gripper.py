"""reset_motion must not close a gripper whose width is declared to be no measurement (SDK-17,
SDK-3).

docs/guides/picks.md: GripSensorType.NONE declares that the width is not a measurement, so it is
ignored. The driver has no encoder, and passes 0 as the width. The policy holds the fingers open at
80 mm. There is a task, but no permit. After reset_motion the gripper's command must stay at 80 mm.
The same holds for HOLDING_SIGNAL with resolution=0, which declares no measured width.

Control input: no reset_motion.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import GRIPPER_POLICY, GripperArm

findings, has_passed = [], True
with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    for sensor_type in (GripSensorType.NONE, GripSensorType.HOLDING_SIGNAL):
        arm = GripperArm(cluster, GripSensor(sensor_type))
        arm.measure = lambda positions, velocities: ([positions[0], 0], [velocities[0], 0])
        if sensor_type == GripSensorType.HOLDING_SIGNAL:
            arm.runtime.set_holding_signal(1, False)
        cluster.wait_for_chunks()
        cluster.assign_task(arm.number, sensor_type.name)
        cluster.run_ticks(3)
        assert arm.positions[1] > 0.079, "the policy did not open the fingers"
        del arm.history[:-1]
        if not IS_CONTROL:
            arm.runtime.reset_motion()
        cluster.run_ticks(2)
        widths = arm.get_commands(1)
        has_passed &= widths.min() > 0.078
        findings.append(
            f"{sensor_type.name}: in {arm.output.pick_state.name} the narrowest command was"
            f" {widths.min() * 1e3:.1f} mm, the largest step"
            f" {np.abs(np.diff(widths)).max() * 1e3:.1f} mm (limit 1), and"
            f" {(widths < 0.04).sum() * 5} ms were below 40 mm"
        )
finish_case(has_passed, "; ".join(findings))
