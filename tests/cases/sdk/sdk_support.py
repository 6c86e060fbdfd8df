"""Shared by the SDK cases: an arm with a declared grip sensor, and fingers that stop at a rigid
item.
"""

from arm_harness import GRIPPER, SHOULDER, Arm
from fleetbrain.robot import Joint, JointType, RobotRuntime

OPEN_WIDTH = 0.08

# Moves the fingers at a constant 0.15 m/s, and does not read has_permit.
GRIPPER_POLICY = """
def plan_pick(entry):
    goal = entry.tensors["goal"]
    chunk = plan_motion(entry, goal)
    positions, velocities = np.array(chunk.positions), np.array(chunk.velocities)
    max_travel = 0.15 * 0.02 * np.arange(len(positions))
    positions[:, 1] = positions[0, 1] + np.clip(goal[1] - positions[0, 1], -max_travel, max_travel)
    velocities[1:, 1] = np.gradient(positions[:, 1], 0.02)[1:]
    return Chunk(positions, 0.02, velocities)

serve_policy(lambda batch: [plan_pick(entry) for entry in batch],
    example_tensors={"goal": np.zeros(2)})
"""


def start_gripper_runtime(cluster, number, grip_sensor):
    credentials_path = cluster.directory / f"main-{number}.toml"
    if not credentials_path.exists():
        cluster.run_command(
            "robot", "enroll", "main", number, "--output-directory", cluster.directory
        )
    joints = [
        Joint(SHOULDER[0], JointType.REVOLUTE, *SHOULDER[2:]),
        Joint(GRIPPER[0], JointType.GRIPPER, *GRIPPER[2:], grip_sensor=grip_sensor),
    ]
    return RobotRuntime(joints, credentials_path, cluster.directory / f"journal-{number}")


class GripperArm(Arm):
    """The fingers follow their command exactly, but are never narrower than `item_width`."""

    def __init__(self, cluster, grip_sensor=None):
        self.number = len(cluster.arms)
        super().__init__(start_gripper_runtime(cluster, self.number, grip_sensor), [0, OPEN_WIDTH])
        cluster.arms.append(self)
        self.item_width = 0
        self.measure = self.measure_state
        self.set_goal(0, OPEN_WIDTH)

    def is_holding(self):
        return self.positions[1] < self.item_width

    def measure_state(self, positions, velocities):
        return (
            [positions[0], max(positions[1], self.item_width)],
            [velocities[0], 0 if self.is_holding() else velocities[1]],
        )


def follow_goal(cluster, arm, angle, width, duration_s):
    arm.set_goal(angle, width)
    cluster.run_ticks(duration_s)
