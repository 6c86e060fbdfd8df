"""After a blockage has ended, motion must resume with the next chunk (SDK-8).

docs/guides/robot_integration.md, kFollowingError. The shoulder is blocked for 1 s. The elbow
carries a load, and stays 0.02 rad below its command, which is a fifth of its following-error limit.

Control input: the elbow has no steady error.
"""

import time

import numpy as np
from arm_harness import IS_CONTROL, SHOULDER, Cluster, finish_case

ELBOW = ("elbow", *SHOULDER[1:])
POLICY = """
serve_policy(lambda batch: [plan_motion(entry, entry.tensors["goal"]) for entry in batch],
             example_tensors={"goal": np.zeros(2)})
"""
SERVO_LAG_S, TICK_PERIOD_S = 0.02, 0.005
STEADY_ERRORS = np.array([0, 0 if IS_CONTROL else -0.02])
OBSTACLE_ANGLE = 1.0
MAX_RESUMPTION_TIME_S = 2


class Servo:
    """Follows the command with a first-order lag. The shoulder stops at `obstacle_angle`."""

    def __init__(self):
        self.angles, self.obstacle_angle = STEADY_ERRORS.astype(float), OBSTACLE_ANGLE

    def measure_state(self, positions, _):
        errors = positions + STEADY_ERRORS - self.angles
        angles = self.angles + errors * TICK_PERIOD_S / SERVO_LAG_S
        angles[0] = min(angles[0], self.obstacle_angle)
        velocities, self.angles = (angles - self.angles) / TICK_PERIOD_S, angles
        return angles, velocities


def get_error_count():
    return arm.runtime.get_status().counters.following_error_count


servo = Servo()
with Cluster([SHOULDER, ELBOW], POLICY) as cluster:
    arm = cluster.add_arm([0, 0])
    arm.measure = servo.measure_state
    arm.set_goal(0, 0)
    cluster.wait_for_chunks()
    cluster.assign_task()
    arm.set_goal(2, 0)
    assert cluster.run_ticks(5, get_error_count), "no following error at the obstacle"
    cluster.run_ticks(1)
    servo.obstacle_angle = np.inf
    start_time, error_count = time.monotonic(), get_error_count()
    cluster.run_ticks(15, lambda: servo.angles[0] > OBSTACLE_ANGLE + 0.3)
    resumption_time_s = time.monotonic() - start_time
    error_count = get_error_count() - error_count
finish_case(
    resumption_time_s < MAX_RESUMPTION_TIME_S,
    f"after the obstacle's removal the shoulder took {resumption_time_s:.1f} s for 0.3 rad (limit"
    f" {MAX_RESUMPTION_TIME_S} s), with {error_count} following errors of an unobstructed arm",
)
