"""reset_motion must keep the last closing command, also after invalid measurements (SDK-6, SDK-18).

The arm's driver faults just before the fingers reach a 40 mm item, and reports NaN for 0.3 s. The
fingers brake onto the item and hold it. The integrator clears the fault and calls reset_motion. The
gripper's command must not widen.

Control input: no reset_motion.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from sdk_support import GRIPPER_POLICY, GripperArm

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.item_width = 0.04
    arm.set_goal(0, 0)
    assert cluster.run_ticks(3, lambda: arm.positions[1] < 0.0405), "the fingers did not close"
    arm.measure = lambda positions, velocities: (
        [np.nan, max(positions[1], arm.item_width)],
        velocities,
    )
    cluster.run_ticks(0.3)
    assert arm.is_holding()
    held_width = arm.positions[1]
    arm.measure = arm.measure_state
    if not IS_CONTROL:
        arm.runtime.reset_motion()
    arm.run_tick()
finish_case(
    arm.positions[1] <= held_width + 1e-4,
    f"in one tick the command on a 40 mm item went from {held_width * 1e3:.1f} to "
    f"{arm.positions[1] * 1e3:.1f} mm; is_holding={arm.is_holding()}",
)
