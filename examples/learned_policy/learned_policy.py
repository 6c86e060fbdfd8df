#!/usr/bin/python3
"""Serves the model that train.py wrote. In policy.python.command: learned_policy.py WEIGHTS_FILE"""

import math
import sys
from functools import partial
from pathlib import Path

import numpy as np

from arm_model import (
    CLOSED_WIDTH, MAX_VELOCITIES, OPEN_WIDTH, STEP_S, ArmModel, Array, make_gripper_features,
    make_motion_features, make_pose_features)
from fleetbrain.policy import Chunk, Observation, serve_policy

# Of each joint from its goal, in metres or radians.
PERMIT_DISTANCE = 0.25
EXAMPLE_TENSORS = {"scene": np.array([1, 0, 0.6, 0.5, 0, 0.6, 0, 0.5], np.float32)}


def predict_velocities(model: ArmModel, errors: Array, velocities: Array, speeds: Array) -> Array:
    """The network is made odd in the joint's state, so that a joint at its goal stays there."""
    forward = model.motion.compute_outputs(make_motion_features(errors, velocities, speeds))
    mirrored = model.motion.compute_outputs(make_motion_features(-errors, -velocities, speeds))
    return np.asarray((forward - mirrored)[..., 0] / 2 * MAX_VELOCITIES)


def compute_chunks(model: ArmModel, batch: list[Observation]) -> list[Chunk]:
    scenes = np.array([entry.tensors["scene"] for entry in batch])
    targets = np.where(scenes[:, 6:7] != 0, scenes[:, 3:6], scenes[:, 0:3])
    return plan_chunks(model, batch, model.pose.compute_outputs(make_pose_features(targets)))


def plan_chunks(model: ArmModel, batch: list[Observation], poses: Array) -> list[Chunk]:
    """Rolls the model out from the end of each robot's committed motion, toward its pose."""
    scenes = np.array([entry.tensors["scene"] for entry in batch])
    is_holding, speeds = scenes[:, 6], scenes[:, 7]
    has_permit = np.array([entry.task is not None and entry.task.has_permit for entry in batch])
    is_idle = np.array([entry.task is None for entry in batch]) & (is_holding == 0)
    positions: list[Array] = [np.array([entry.committed_positions[-1] for entry in batch])]
    velocities: list[Array] = [np.array([entry.committed_velocities[-1] for entry in batch])]

    goals = np.where(is_idle[:, None], positions[0][:, :-1], poses)
    for _ in range(math.ceil(max(entry.horizon_s - entry.delay_s for entry in batch) / STEP_S)):
        errors = goals - positions[-1][:, :-1]
        closing = model.gripper.compute_outputs(
            make_gripper_features(errors, is_holding, has_permit))
        gripper_errors = np.where(closing > 0, CLOSED_WIDTH, OPEN_WIDTH) - positions[-1][:, -1:]
        velocities.append(
            predict_velocities(model, np.hstack([errors, gripper_errors]), velocities[-1], speeds))
        positions.append(positions[-1] + (velocities[-2] + velocities[-1]) * STEP_S / 2)
    plans = np.stack(positions, axis=1)
    is_near = np.abs(plans[..., :-1] - goals[:, None]).max(axis=2) < PERMIT_DISTANCE
    return [Chunk(plan, STEP_S, plan_velocities, outputs={"request_permit": is_plan_near})
            for plan, plan_velocities, is_plan_near
            in zip(plans, np.stack(velocities, axis=1), is_near)]


if __name__ == "__main__":
    serve_policy(partial(compute_chunks, ArmModel.load_weights(Path(sys.argv[1]))), EXAMPLE_TENSORS)
