"""A policy whose tool motion toward a target is learned from demonstrations of the scripted one.

The choice of the target, the gripper, the outputs and the inverse kinematics remain scripted.
Usage: cloned_policy.py POOL WEIGHTS_FILE
"""

import json
import sys
from pathlib import Path

import numpy as np

from arm_model import ARMS_BY_POOL, GRIPPER, Arm, Array
from fleetbrain.policy import Task
from sorting_policy import GRASP_HEIGHT, SortingPolicy

DEMONSTRATION_COUNT = 300
DEMONSTRATION_STEP_COUNT = 60
TARGET_RANGE = ((0.33, -0.32), (0.56, 0.32))
# Noise on the demonstrator's motion, relative to its speed, shows the model how to recover.
RELATIVE_NOISE = 0.4
HIDDEN_SIZE = 400
LENGTH_SCALE = 0.07  # Metres.


def compute_hidden(hidden_weights: Array, positions: Array, targets: Array) -> Array:
    """One layer of rectifiers, scaled so that the velocity is 0 at the target."""
    errors = np.insert(targets, 2, GRASP_HEIGHT, axis=-1) - positions
    distances = np.linalg.norm(errors, axis=-1, keepdims=True) + 1e-9
    inputs = np.concatenate([errors / distances, np.tanh(errors / (2 * LENGTH_SCALE)),
                             np.ones_like(distances)], axis=-1)
    return np.asarray(np.maximum(inputs @ hidden_weights, 0) * np.tanh(distances / LENGTH_SCALE))


class Demonstrator(SortingPolicy):
    def __init__(self, arm: Arm) -> None:
        super().__init__(arm)
        self.examples: list[tuple[Array, Array, Array]] = []

    def approach_target(self, position: Array, target: Array) -> Array:
        velocity = super().approach_target(position, target)
        self.examples.append((position.copy(), target, velocity))
        return velocity + self.random.normal(0, RELATIVE_NOISE * np.linalg.norm(velocity), 3)


def train_model(arm: Arm, weights_path: Path) -> float:
    """Fits the output layer by ridge regression, with fixed seeds. Returns its RMS error in m/s."""
    generator = np.random.default_rng(1)
    demonstrator = Demonstrator(arm)
    joint_positions = np.append(arm.get_home_positions(), GRIPPER.max_position)
    for target in generator.uniform(*TARGET_RANGE, (DEMONSTRATION_COUNT, 2)):
        task = Task("", json.dumps({"item": target.tolist()}), has_permit=False)
        joint_positions = demonstrator.compute_actions(
            {"is_holding": False}, task, joint_positions, DEMONSTRATION_STEP_COUNT)[-1]
    positions, targets, velocities = (np.array(column) for column in zip(*demonstrator.examples))
    hidden_weights = generator.normal(size=(7, HIDDEN_SIZE))
    hidden = compute_hidden(hidden_weights, positions, targets)
    output_weights = np.linalg.solve(hidden.T @ hidden + 1e-2 * np.eye(HIDDEN_SIZE),
                                     hidden.T @ velocities)
    np.savez(weights_path, hidden=hidden_weights, output=output_weights)
    return float(np.sqrt(np.mean((hidden @ output_weights - velocities)**2)))


class ClonedPolicy(SortingPolicy):
    def __init__(self, arm: Arm, weights_path: Path) -> None:
        super().__init__(arm)
        self.weights: dict[str, Array] = dict(np.load(weights_path))

    def approach_target(self, position: Array, target: Array) -> Array:
        return compute_hidden(self.weights["hidden"], position, target) @ self.weights["output"]


if __name__ == "__main__":
    ClonedPolicy(ARMS_BY_POOL[sys.argv[1]], Path(sys.argv[2])).serve_batches()
