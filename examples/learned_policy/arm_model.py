"""Three small networks that together imitate the toy planner, and the features that they read."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.floating[Any]]

STEP_S = 0.1
MAX_VELOCITIES = np.array([1.5, 1.5, 2.5, 2.5, 2.5, 0.6])
OPEN_WIDTH = 0.08
CLOSED_WIDTH = 0.03


@dataclass
class Network:
    """A perceptron with one hidden tanh layer. The last row of each matrix is its bias."""

    hidden_weights: Array
    output_weights: Array

    def compute_hidden(self, inputs: Array) -> Array:
        return np.asarray(np.tanh(inputs @ self.hidden_weights[:-1] + self.hidden_weights[-1]))

    def compute_outputs(self, inputs: Array) -> Array:
        return np.asarray(
            self.compute_hidden(inputs) @ self.output_weights[:-1] + self.output_weights[-1])


@dataclass
class ArmModel:
    pose: Network  # From the target point to the goal of each joint but the gripper.
    motion: Network  # From one joint's error and velocity to its velocity one step later.
    gripper: Network  # Positive to close the gripper, and negative to open it.

    def save_weights(self, path: Path) -> None:
        with path.open("wb") as file:
            np.savez(file, *(matrix for network in (self.pose, self.motion, self.gripper)
                             for matrix in (network.hidden_weights, network.output_weights)))

    @staticmethod
    def load_weights(path: Path) -> "ArmModel":
        with np.load(path) as archive:
            matrices = list(archive.values())
        return ArmModel(Network(*matrices[0:2]), Network(*matrices[2:4]), Network(*matrices[4:6]))


def make_pose_features(targets: Array) -> Array:
    return np.asarray(targets - [1.1, 0, 0.6])


def make_motion_features(errors: Array, velocities: Array, speed_fractions: Array) -> Array:
    """Returns an array of shape (robot, joint, feature), scaled by each joint's velocity limit."""
    errors = errors / MAX_VELOCITIES[:errors.shape[1]]
    velocities = velocities / MAX_VELOCITIES[:errors.shape[1]]
    speeds = np.broadcast_to(speed_fractions[:, None], errors.shape)
    return np.stack([np.tanh(errors * 10), np.tanh(errors * 3), velocities, speeds], axis=-1)


def make_gripper_features(errors: Array, is_holding: Array, has_permit: Array) -> Array:
    distances = np.abs(errors).max(axis=1)
    return np.stack([np.log10(distances + 1e-4) + 2.5, is_holding, has_permit], axis=-1)
