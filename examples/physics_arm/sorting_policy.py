"""The brains' policy: picks the box at the task's position, and sorts it by its color.

It is scripted and stateless. A task's payload is {"item": [x, y], "has_gripper_noise": bool}.
Usage: sorting_policy.py INFERENCE_TIME_S, the minimum duration of a call.
"""

import math
import sys
import time
from typing import Any

import mujoco
import numpy as np
from numpy.typing import ArrayLike

from arm_model import (
    ARM_JOINT_COUNT, CAMERA_NAMES, HOME_POSITIONS, IMAGE_SHAPE, ITEM_HALF_HEIGHT,
    PLANNED_JOINT_SPEED, PLANNED_TOOL_SPEED, Array, load_model)
from fleetbrain.policy import Chunk, Observation, Task, serve_policy

Tensors = dict[str, Any]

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
    def __init__(self, inference_time_s: float = 0) -> None:
        self.inference_time_s = inference_time_s
        self.model = load_model()
        self.data = mujoco.MjData(self.model)
        self.random = np.random.default_rng(1)

    def compute_chunks(self, batch: list[Observation]) -> list[Chunk]:
        end_time_s = time.monotonic() + self.inference_time_s
        chunks = [self.compute_chunk(entry.tensors, entry.task, entry.committed_positions[-1],
                                     entry.committed_velocities[-1],
                                     entry.horizon_s - entry.delay_s) for entry in batch]
        time.sleep(max(end_time_s - time.monotonic(), 0))
        return chunks

    def compute_chunk(self, tensors: Tensors, task: Task | None, start_positions: ArrayLike,
                      start_velocities: ArrayLike, duration_s: float) -> Chunk:
        positions = [np.array(start_positions, np.float64)]
        velocities = [np.array(start_velocities, np.float64)]
        target = self.choose_target(tensors, task)
        for _ in range(math.ceil(duration_s / STEP_S)):
            desired_velocities, has_arrived = self.evaluate_field(positions[-1][:-1], target)
            width = positions[-1][-1]
            width_error = self.choose_width(tensors, task, has_arrived, width) - width
            velocities.append(np.append(
                limit_acceleration(desired_velocities, velocities[-1][:-1]),
                np.clip(GRIPPER_GAIN * width_error, -GRIPPER_SPEED, GRIPPER_SPEED)))
            positions.append(positions[-1] + (velocities[-2] + velocities[-1]) * STEP_S / 2)
        return Chunk(positions, STEP_S, velocities)

    def compute_actions(self, tensors: Tensors, task: Task | None, measured_positions: Array,
                        row_count: int) -> Array:
        """Plans from measured positions alone, as an openpi model does. Rows are STEP_S apart."""
        rows = [measured_positions.astype(np.float64)]
        target = self.choose_target(tensors, task)
        for _ in range(row_count):
            velocities, has_arrived = self.evaluate_field(rows[-1][:-1], target)
            rows.append(np.append(rows[-1][:-1] + velocities * STEP_S,
                                  self.choose_width(tensors, task, has_arrived, rows[-1][-1])))
        return np.array(rows[1:])

    def choose_target(self, tensors: Tensors, task: Task | None) -> Array | None:
        """Returns the x and y coordinates of the item, or of the bin for a held item."""
        if tensors["is_holding"]:
            red, _, blue = tensors["wrist"].astype(int).T
            color = "red" if np.sum(red > 2 * blue) > np.sum(blue > 2 * red) else "blue"
            return np.array(self.model.site(f"{color}_bin").pos[:2])
        return np.array(task.parse_payload()["item"]) if task else None

    def choose_width(self, tensors: Tensors, task: Task | None, has_arrived: bool,
                     width: float) -> float:
        if tensors["is_holding"]:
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

    def evaluate_field(self, arm_positions: Array, target: Array | None) -> tuple[Array, bool]:
        """Returns the joints' desired velocities, and whether the tool has arrived at `target`."""
        self.data.qpos[:ARM_JOINT_COUNT] = arm_positions
        mujoco.mj_kinematics(self.model, self.data)
        mujoco.mj_comPos(self.model, self.data)
        # Differential inverse kinematics, with the gripper pointing down.
        jacobian = np.zeros((6, self.model.nv))
        tool = self.data.site("tool")
        mujoco.mj_jacSite(self.model, self.data, jacobian[:3], jacobian[3:], tool.id)
        jacobian = jacobian[:, :ARM_JOINT_COUNT]
        rotation_error = np.cross(tool.xmat.reshape(3, 3).T, np.diag([-1, 1, -1])).sum(axis=0) / 2
        twist = np.append(compute_tool_velocity(tool.xpos, target), TOOL_GAIN * rotation_error)
        # The redundant degree of freedom moves toward the home pose.
        posture = HOME_POSITIONS - arm_positions
        desired = posture + np.linalg.pinv(jacobian) @ (twist - jacobian @ posture)
        has_arrived = (target is not None and
                       math.dist(tool.xpos, [*target, GRASP_HEIGHT]) < ARRIVAL_TOLERANCE)
        return limit_norm(desired, PLANNED_JOINT_SPEED, np.inf), has_arrived


def limit_acceleration(velocities: Array, previous_velocities: Array) -> Array:
    change = velocities - previous_velocities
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
    serve_policy(SortingPolicy(float(sys.argv[1])).compute_chunks,
                 example_tensors={**images, "is_holding": np.array([False])})
