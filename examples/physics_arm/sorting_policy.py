"""The brains' policy: picks the box at the task's position, and sorts it by its color.

It is scripted and stateless. A task's payload is {"item": [x, y], "has_gripper_noise": bool}.
"""

import math

import mujoco
import numpy as np

from arm_model import (
    ARM_JOINT_COUNT, CAMERA_NAMES, HOME_POSITIONS, IMAGE_SHAPE, ITEM_HALF_HEIGHT,
    PLANNED_JOINT_SPEED, PLANNED_TOOL_SPEED, Array, load_model)
from fleetbrain.policy import Chunk, Observation, serve_policy

STEP_S = 0.05
# Lengths in metres.
GRASP_HEIGHT = ITEM_HALF_HEIGHT + 0.003
TRAVEL_HEIGHT = 0.16
ARRIVAL_TOLERANCE = 0.005
OPEN_WIDTH = 0.078
APPROACH_WIDTH = 0.065
CLOSED_WIDTH = 0.01
# Gains per second.
TOOL_GAIN = 5.0
GRIPPER_GAIN = 10
JOINT_ACCELERATION = 4
GRIPPER_SPEED = 0.1
OPEN_OUTPUT_PROBABILITY = 0.2


class SortingPolicy:
    def __init__(self) -> None:
        self.model = load_model()
        self.data = mujoco.MjData(self.model)
        self.random = np.random.default_rng(1)

    def compute_chunks(self, batch: list[Observation]) -> list[Chunk]:
        return [self.compute_chunk(observation) for observation in batch]

    def compute_chunk(self, observation: Observation) -> Chunk:
        positions = [observation.committed_positions[-1].astype(np.float64)]
        velocities = [observation.committed_velocities[-1].astype(np.float64)]
        target = self.choose_target(observation)
        for _ in range(math.ceil((observation.horizon_s - observation.delay_s) / STEP_S)):
            self.data.qpos[:ARM_JOINT_COUNT] = positions[-1][:-1]
            mujoco.mj_kinematics(self.model, self.data)
            mujoco.mj_comPos(self.model, self.data)
            tool_position = self.data.site("tool").xpos
            has_arrived = (target is not None and
                           math.dist(tool_position, [*target, GRASP_HEIGHT]) < ARRIVAL_TOLERANCE)
            width = positions[-1][-1]
            width_error = self.choose_width(observation, has_arrived, width) - width
            velocities.append(np.append(
                self.compute_joint_velocities(compute_tool_velocity(tool_position, target),
                                              velocities[-1][:-1]),
                np.clip(GRIPPER_GAIN * width_error, -GRIPPER_SPEED, GRIPPER_SPEED)))
            positions.append(positions[-1] + (velocities[-2] + velocities[-1]) * STEP_S / 2)
        return Chunk(positions, STEP_S, velocities)

    def choose_target(self, observation: Observation) -> Array | None:
        """Returns the x and y coordinates of the item, or of the bin for a held item."""
        if observation.tensors["is_holding"]:
            red, _, blue = observation.tensors["wrist"].astype(int).T
            color = "red" if np.sum(red > 2 * blue) > np.sum(blue > 2 * red) else "blue"
            return np.array(self.model.site(f"{color}_bin").pos[:2])
        return np.array(observation.task.parse_payload()["item"]) if observation.task else None

    def choose_width(self, observation: Observation, has_arrived: bool, width: float) -> float:
        task = observation.task
        if observation.tensors["is_holding"]:
            goal = OPEN_WIDTH if has_arrived else CLOSED_WIDTH
        elif task:
            goal = CLOSED_WIDTH if has_arrived and task.has_permit else APPROACH_WIDTH
        else:
            goal = OPEN_WIDTH
        if not task or not task.parse_payload().get("has_gripper_noise"):
            return goal
        # Like a learned model's output: jitter, and single "open" steps of a closed gripper.
        if width < 1.5 * CLOSED_WIDTH and self.random.random() < OPEN_OUTPUT_PROBABILITY:
            return OPEN_WIDTH
        return goal + self.random.uniform(-0.004, 0.004)

    def compute_joint_velocities(self, tool_velocity: Array, previous_velocities: Array) -> Array:
        """Differential inverse kinematics at self.data, with the gripper pointing down."""
        jacobian = np.zeros((6, self.model.nv))
        tool = self.data.site("tool")
        mujoco.mj_jacSite(self.model, self.data, jacobian[:3], jacobian[3:], tool.id)
        jacobian = jacobian[:, :ARM_JOINT_COUNT]
        rotation_error = np.cross(tool.xmat.reshape(3, 3).T, np.diag([-1, 1, -1])).sum(axis=0) / 2
        twist = np.append(tool_velocity, TOOL_GAIN * rotation_error)
        # The redundant degree of freedom moves toward the home pose.
        posture = HOME_POSITIONS - self.data.qpos[:ARM_JOINT_COUNT]
        desired = posture + np.linalg.pinv(jacobian) @ (twist - jacobian @ posture)
        change = limit_norm(desired, PLANNED_JOINT_SPEED, np.inf) - previous_velocities
        return previous_velocities + limit_norm(change, JOINT_ACCELERATION * STEP_S, np.inf)


def compute_tool_velocity(position: Array, target: Array | None) -> Array:
    """A velocity field that rises, travels, and descends onto `target`."""
    if target is None:
        error: Array = np.array([0, 0, TRAVEL_HEIGHT - position[2]])
    else:
        distance = math.dist(position[:2], target)
        height = min(TRAVEL_HEIGHT, GRASP_HEIGHT + 4 * distance)
        # A tool that is far below that height rises before it travels.
        travel_fraction = np.clip(1 - (height - position[2]) / 0.1, 0, 1)
        error = np.append(travel_fraction * (target - position[:2]), height - position[2])
    return limit_norm(TOOL_GAIN * error, PLANNED_TOOL_SPEED, 2)


def limit_norm(vector: Array, max_norm: float, order: float) -> Array:
    return vector * (max_norm / max(max_norm, float(np.linalg.norm(vector, order))))


if __name__ == "__main__":
    images = {name: np.zeros(IMAGE_SHAPE, np.uint8) for name in CAMERA_NAMES}
    serve_policy(SortingPolicy().compute_chunks,
                 example_tensors={**images, "is_holding": np.array([False])})
