"""A continuous joint with a range must stay in it although its encoder wraps at 2 pi (SDK-3,
SDK-11).

The joint has the range -3 to 3 rad and boots at -0.5 rad, which its encoder reads as 5.78. The
policy's goal is 0. The real angle must stay in the range, or the runtime must refuse to move.

Control input: the joint boots at +0.5 rad.
"""

import numpy as np
from arm_harness import FOLLOW_GOAL_POLICY, IS_CONTROL, Cluster, finish_case
from fleetbrain.robot import SessionState

START_ANGLE = 0.5 if IS_CONTROL else -0.5
with Cluster([("waist", "continuous", -3.0, 3.0, 2.0, 4.0)], FOLLOW_GOAL_POLICY) as cluster:
    arm = cluster.add_arm([START_ANGLE])
    arm.measure = lambda positions, velocities: (positions % (2 * np.pi), velocities)
    arm.set_goal(0)
    cluster.run_ticks(10)
    status = arm.runtime.get_status()
    assert status.state != SessionState.BOOTING
angles = np.unwrap([START_ANGLE, *arm.get_commands()])
finish_case(
    np.abs(angles).max() <= 3.001,
    f"the real angle went from {START_ANGLE} to {angles[-1]:.2f} rad (range -3 to 3); the first"
    f" command was {arm.get_commands()[0]:.2f}; refusal={status.refusal!r}",
)
