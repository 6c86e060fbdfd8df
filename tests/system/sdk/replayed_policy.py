"""A policy whose chunks depend on each part of its input.

Usage: replayed_policy.py AMPLITUDE [LOG_PATH]. It appends each observation and chunk to LOG_PATH.
"""

import os
import pickle
import sys

import numpy as np

from fleetbrain.policy import Chunk, Observation, serve_policy

STEP_S = 0.04


def compute_chunk(observation: Observation, amplitude: float) -> Chunk:
    """Oscillates the first joint about a centre that depends on the input."""
    plan = observation.previous_plan
    centre = amplitude + 0.01 * (
        observation.cache.get("position", 0) + observation.delay_s + len(observation.state) / 7
        + (float(plan.positions[-1, 0]) if plan else 0)
        + sum(float(np.mean(tensor)) for tensor in observation.tensors.values()) / 255)
    times = np.arange(20) * STEP_S
    offset = observation.committed_positions[-1, 0] - centre
    velocity = observation.committed_velocities[-1, 0]
    positions = np.tile(observation.committed_positions[-1], (len(times), 1))
    velocities = np.zeros_like(positions)
    positions[:, 0] = centre + offset * np.cos(times) + velocity * np.sin(times)
    velocities[:, 0] = velocity * np.cos(times) - offset * np.sin(times)
    return Chunk(positions, STEP_S, velocities, {"amplitude": {0: amplitude, 0.3: 0}},
                 state=bytes(len(observation.state) % 7 + 1))


def refresh_caches(batch: list[Observation]) -> None:
    for observation in batch:
        observation.cache["position"] = float(observation.joint_positions[0])


def compute_chunks(batch: list[Observation]) -> list[Chunk]:
    chunks = [compute_chunk(observation, float(sys.argv[1])) for observation in batch]
    for path in sys.argv[2:]:
        with open(path, "ab", buffering=0) as log:
            log.write(pickle.dumps(list(zip(batch, chunks))))
    return chunks


if __name__ == "__main__":
    serve_policy(compute_chunks,
                 refresh_caches=refresh_caches if "HAS_SLOW_STAGE" in os.environ else None)
