#!/usr/bin/python3
"""Trains ArmModel to imitate the toy planner.

Usage: record_demonstrations | train.py WEIGHTS_FILE
"""

import sys
from pathlib import Path

import numpy as np

from arm_model import (
    CLOSED_WIDTH, MAX_VELOCITIES, OPEN_WIDTH, ArmModel, Array, Network, make_gripper_features,
    make_motion_features, make_pose_features)

# The fields of a record of record_demonstrations.cpp.
FIELD_SIZES = [3, 6, 1, 1, 1, 6, 6, 6, 1]
HIDDEN_SIZE = 48
BATCH_SIZE = 128
STEP_COUNT = 4000


def append_ones(values: Array) -> Array:
    return np.hstack([values, np.ones((len(values), 1))])


def compute_gradients(network: Network, inputs: Array, labels: Array) -> list[Array]:
    """Of the mean squared error, with respect to the hidden and the output weights."""
    hidden = network.compute_hidden(inputs)
    errors = (append_ones(hidden) @ network.output_weights - labels) / len(inputs)
    hidden_errors = errors @ network.output_weights[:-1].T * (1 - hidden**2)
    return [append_ones(inputs).T @ hidden_errors, append_ones(hidden).T @ errors]


def train_network(name: str, inputs: Array, labels: Array) -> Network:
    """Runs Adam on both layers, then solves the output layer by ridge regression."""
    generator = np.random.default_rng(1)
    weights = [generator.normal(0, 0.7, (inputs.shape[1] + 1, HIDDEN_SIZE)),
               np.zeros((HIDDEN_SIZE + 1, labels.shape[1]))]
    network = Network(*weights)
    means = [np.zeros_like(matrix) for matrix in weights]
    squares = [np.zeros_like(matrix) for matrix in weights]
    for step in range(1, STEP_COUNT + 1):
        rows = generator.integers(len(inputs), size=BATCH_SIZE)
        rate = 0.02 * (1 - step / STEP_COUNT) * np.sqrt(1 - 0.999**step) / (1 - 0.9**step)
        for index, gradient in enumerate(compute_gradients(network, inputs[rows], labels[rows])):
            means[index] += 0.1 * (gradient - means[index])
            squares[index] += 0.001 * (gradient**2 - squares[index])
            weights[index] -= rate * means[index] / (np.sqrt(squares[index]) + 1e-8)
    hidden = append_ones(network.compute_hidden(inputs))
    network.output_weights = np.linalg.solve(
        hidden.T @ hidden + 1e-4 * np.eye(HIDDEN_SIZE + 1), hidden.T @ labels)
    error = np.sqrt(np.mean((network.compute_outputs(inputs) - labels)**2))
    print(f"{name}: {len(inputs)} examples, RMS training error {error:.4f}")
    return network


def train_model(records: Array) -> ArmModel:
    (targets, goals, speed_fractions, is_holding, has_permit, positions, velocities,
     next_velocities, gripper_widths) = np.split(records, np.cumsum(FIELD_SIZES[:-1]), axis=1)
    errors = (goals - positions)[:, :-1]
    motion_features = make_motion_features(errors, velocities[:, :-1], speed_fractions[:, 0])
    return ArmModel(
        train_network("pose", make_pose_features(targets), goals[:, :-1]),
        train_network("motion", motion_features.reshape(errors.size, -1),
                      (next_velocities / MAX_VELOCITIES)[:, :-1].reshape(-1, 1)),
        train_network("gripper", make_gripper_features(errors, is_holding[:, 0], has_permit[:, 0]),
                      np.sign((OPEN_WIDTH + CLOSED_WIDTH) / 2 - gripper_widths)))


def main() -> None:
    if len(sys.argv) != 2 or sys.stdin.isatty():
        sys.exit(__doc__)
    records = np.frombuffer(sys.stdin.buffer.read(), "<f4").reshape(-1, sum(FIELD_SIZES))
    train_model(records.astype(np.float64)).save_weights(Path(sys.argv[1]))


if __name__ == "__main__":
    main()
