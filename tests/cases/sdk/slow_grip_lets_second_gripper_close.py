"""One permit moves at most one item, with two grippers too (SDK-17).

Both grippers declare a holding signal with a latency of 170 ms. It becomes true 160 ms after the
command has compressed an item by 2% of the range. The policy closes the left gripper gently, to
2 mm below its item's width, and the right one at full speed. The arm then moves by 0.5 rad. The
eight arms differ only in the width of the left item, which is about 60 mm.

Control: the policy closes the left gripper to 5 mm below its item's width.
"""

from collections import deque

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Arm, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, Joint, JointType, RobotRuntime

POLICY = """
def plan_chunk(entry):
    '''plan_motion, with a faster right gripper.'''
    goal = entry.tensors["goal"]
    chunk = plan_motion(entry, goal)
    positions, velocities = np.array(chunk.positions), np.array(chunk.velocities)
    for row in range(1, len(positions)):
        position, velocity = positions[row - 1, 2], velocities[row - 1, 2]
        target_velocity = np.clip(12 * (goal[2] - position), -0.16, 0.16)
        velocities[row, 2] = velocity + np.clip(target_velocity - velocity, -0.032, 0.032)
        positions[row, 2] = position + (velocity + velocities[row, 2]) * 0.01
    return Chunk(positions, 0.02, velocities)

serve_policy(lambda batch: [plan_chunk(entry) for entry in batch],
             example_tensors={"goal": np.zeros(3)})
"""
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
SENSOR = GripSensor(GripSensorType.HOLDING_SIGNAL, latency_s=0.17)
SIGNAL_DELAY_TICKS, MIN_COMPRESSION = 32, 0.0016
LEFT_COMPRESSION = 0.005 if IS_CONTROL else 0.002


class TwoGripperArm(Arm):
    def __init__(self, cluster, number):
        cluster.run_command(
            "robot", "enroll", "main", number, "--output-directory", cluster.directory
        )
        joints = [Joint(SHOULDER[0], JointType.REVOLUTE, *SHOULDER[2:])] + [
            Joint(name, JointType.GRIPPER, *limits, grip_sensor=SENSOR)
            for name, _, *limits in GRIPPERS
        ]
        paths = cluster.directory / f"main-{number}.toml", cluster.directory / f"journal-{number}"
        super().__init__(RobotRuntime(joints, *paths), [0, 0.08, 0.08])
        self.item_widths = np.array([0.06 + 0.00025 * number, 0.074])
        self.signals = deque(maxlen=SIGNAL_DELAY_TICKS)
        self.measure = self.measure_state
        self.set_goal(0, 0.08, 0.08)

    def get_holding_states(self):
        return self.positions[1:] < self.item_widths - MIN_COMPRESSION

    def measure_state(self, positions, velocities):
        self.signals.append(self.get_holding_states())
        for index, is_holding in enumerate(self.signals[0]):
            self.runtime.set_holding_signal(1 + index, bool(is_holding))
        return np.maximum(positions, [-np.inf, *self.item_widths]), velocities


with Cluster([SHOULDER, *GRIPPERS], POLICY, settings={"permit_duration_s": 30}) as cluster:
    cluster.arms += [TwoGripperArm(cluster, number) for number in range(8)]
    cluster.wait_for_chunks()
    for number in range(len(cluster.arms)):
        cluster.assign_task(number, f"task-{number}")
        cluster.obtain_permit(number)
    for angle in (0, 0.5):
        for arm in cluster.arms:
            arm.set_goal(angle, arm.item_widths[0] - LEFT_COMPRESSION, 0.068)
        cluster.run_ticks(3)
held_counts = [int(arm.get_holding_states().sum()) for arm in cluster.arms]
assert min(held_counts) > 0 and all(arm.positions[0] > 0.4 for arm in cluster.arms), held_counts
finish_case(max(held_counts) == 1, f"under one permit each, the arms moved {held_counts} items")
