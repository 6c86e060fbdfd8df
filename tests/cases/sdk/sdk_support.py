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


def carry_item(cluster, arm, item_width, closed_width=0):
    """Returns after the permit has expired, with the attempt still open."""
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.item_width = item_width
    follow_goal(cluster, arm, 0, closed_width, 1.5)
    follow_goal(cluster, arm, 0.5, closed_width, 4)
    assert arm.is_holding(), "the permitted grasp did not reach the item"


def run_width_dropout(cluster, arm, duration_s):
    """The driver passes a width of 0 for `duration_s`, or for one tick if that is 0."""
    item_width, arm.item_width = arm.item_width, 0
    cluster.run_ticks(1, lambda: True)
    cluster.run_ticks(duration_s)
    arm.item_width = item_width
    cluster.run_ticks(1)


def restart_runtime(cluster, arm, grip_sensor, goal_width):
    """Returns the gripper's commands of the first second."""
    arm.runtime.close()
    arm.history.clear()
    arm.runtime = start_gripper_runtime(cluster, arm.number, grip_sensor)
    follow_goal(cluster, arm, arm.positions[0], goal_width, 1)
    return arm.get_commands(1)
