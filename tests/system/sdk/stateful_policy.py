"""A policy that grasps and releases in place. Only its state tells the two phases apart."""

import json

import numpy as np

from fleetbrain.policy import Chunk, Observation, Output, PickState, serve_policy

STEP_S = 0.1
STATE_BYTES = 4000  # Several packets.
OPEN_WIDTH = 0.08
CLOSED_WIDTH = 0.02
WIDTH_STEP = 0.02


def compute_chunk(entry: Observation) -> Chunk:
    chunk_count, has_grasped = json.loads(entry.state or "[0, false]")
    has_grasped |= bool(entry.joint_positions[-1] < CLOSED_WIDTH + 0.001)
    outputs: dict[str, Output] = {"chunk_count": chunk_count,
                                  "grip_force": entry.tensors["forces"][0]}
    goal = OPEN_WIDTH
    if entry.task and entry.task.pick_state == PickState.ASSIGNED:
        outputs["request_permit"] = {0.01: True}
    elif entry.task and has_grasped:
        outputs["done"] = entry.joint_positions[-1] > OPEN_WIDTH - 0.001
    elif entry.task and entry.task.has_permit:
        goal = CLOSED_WIDTH
    positions = np.tile(entry.committed_positions[-1], (9, 1))
    max_changes = WIDTH_STEP * np.arange(len(positions))
    positions[:, -1] += np.clip(goal - positions[0, -1], -max_changes, max_changes)
    return Chunk(positions, STEP_S, outputs=outputs,
                 state=json.dumps([chunk_count + 1, has_grasped]).ljust(STATE_BYTES).encode())


if __name__ == "__main__":
    serve_policy(lambda batch: [compute_chunk(entry) for entry in batch],
                 example_tensors={"forces": np.zeros(1, np.float32)})
