"""After a following error the command must move to the measured state (SDK-8).

docs/guides/robot_integration.md, kFollowingError. The arm meets an obstacle at 1.0 rad, which is
removed. It then completes four free motions. A second obstacle, at 0.85 rad, blocks it for 3 s. The
encoder is exact, and the arm does not sag.

Control input: the first obstacle is absent.
"""

import numpy as np
from arm_harness import FOLLOW_GOAL_POLICY, IS_CONTROL, SHOULDER, Cluster, finish_case

SERVO_LAG_S, TICK_PERIOD_S = 0.02, 0.005
SECOND_OBSTACLE_ANGLE = 0.85
MAX_STORED_ERROR = 0.05


class Servo:
    """Follows the command with a first-order lag, and stops at `obstacle_angle`."""

    def __init__(self):
        self.angle, self.obstacle_angle, self.max_speed = 0.0, np.inf, 0.0

    def measure_state(self, positions, _):
        angle = self.angle + (positions[0] - self.angle) * TICK_PERIOD_S / SERVO_LAG_S
        angle = min(angle, self.obstacle_angle)
        velocity, self.angle = (angle - self.angle) / TICK_PERIOD_S, angle
        self.max_speed = max(self.max_speed, abs(velocity))
        return [angle], [velocity]


def get_error_count():
    return arm.runtime.get_status().counters.following_error_count


def move_arm(angle):
    arm.set_goal(angle)
    assert cluster.run_ticks(10, lambda: abs(servo.angle - angle) < 0.02), "the arm did not arrive"


servo = Servo()
with Cluster([SHOULDER], FOLLOW_GOAL_POLICY) as cluster:
    arm = cluster.add_arm([0])
    arm.measure = servo.measure_state
    arm.set_goal(0)
    cluster.wait_for_chunks()
    cluster.assign_task()
    if not IS_CONTROL:
        servo.obstacle_angle = 1.0
        arm.set_goal(1.5)
        assert cluster.run_ticks(5, get_error_count), "no following error at the first obstacle"
        servo.obstacle_angle = np.inf
    for goal_angle in (1.5, 0, 1.5, 0):
        move_arm(goal_angle)
    error_count = get_error_count()
    servo.obstacle_angle = SECOND_OBSTACLE_ANGLE
    arm.set_goal(1.5)
    assert cluster.run_ticks(5, lambda: get_error_count() > error_count), "no following error"
    arm.history.clear()
    cluster.run_ticks(3)
    stored_errors = arm.get_commands() - SECOND_OBSTACLE_ANGLE
    servo.obstacle_angle, servo.max_speed = np.inf, 0
    cluster.run_ticks(0.1)
finish_case(
    np.median(stored_errors) < MAX_STORED_ERROR,
    f"for 3 s after the following error the command was a median of {np.median(stored_errors):.3f}"
    f" rad (minimum {stored_errors.min():.3f}) inside the obstacle; after its removal the joint"
    f" reached {servo.max_speed:.1f} rad/s (max_velocity={SHOULDER[4]})",
)
