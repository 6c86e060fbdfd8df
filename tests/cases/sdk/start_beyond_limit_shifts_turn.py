"""A continuous joint that starts just outside its range must not be shifted by a turn (SDK-3).

The range is 0 to 7 rad, and the encoder wraps at pi. The joint starts at -0.02 rad, which is
"within the turn that its encoder reports" (docs/guides/robot_integration.md). The policy's goal is
3 rad. The drive takes the shortest path to each command.

Control input: the joint starts at -0.005 rad.
"""

import math

from arm_harness import FOLLOW_GOAL_POLICY, IS_CONTROL, Cluster, finish_case

START_ANGLE = -0.005 if IS_CONTROL else -0.02
physical_angles = [START_ANGLE]


def measure_state(positions, velocities):
    angle = physical_angles[-1] + math.remainder(positions[0] - physical_angles[-1], math.tau)
    physical_angles.append(angle)
    return [math.remainder(angle, math.tau)], velocities


with Cluster([("wrist", "continuous", 0.0, 7.0, 2.5, 10.0)], FOLLOW_GOAL_POLICY) as cluster:
    arm = cluster.add_arm([START_ANGLE])
    arm.measure = measure_state
    arm.set_goal(3)
    cluster.wait_for_chunks()
    cluster.run_ticks(4)
finish_case(
    min(physical_angles) > START_ANGLE - 0.001,
    f"from {START_ANGLE} rad the first command was {arm.get_commands()[0]:.2f} rad, and the joint"
    f" with a range of 0 to 7 rad moved to {physical_angles[-1]:.2f} rad (goal: 3)",
)
