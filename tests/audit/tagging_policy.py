#!/usr/bin/python3
"""A policy that holds the arm's position, and describes its input in the chunk's outputs.

Usage: tagging_policy.py VERSION_NUMBER
The arm records those outputs, so the checks need no record of the brains. A worker of release 0.4.0
has no outputs.
"""

import json
import os
import select
import sys
from collections.abc import Sequence

import numpy as np
from fleetbrain.policy import Chunk, Observation, serve_policy

from tagged_frames import (NO_TAG, TAG_MODULUS, compute_attempt_key, get_robot_key,
                           measure_image_error, render_frame)

BATCH_BASE_S = 0.02
PER_ROBOT_S = 0.01


def compute_chunk(observation: Observation) -> Chunk:
    waypoints = np.tile(observation.committed_positions[-1], (2, 1))
    if not hasattr(observation, "state"):
        return Chunk(waypoints, step_s=0.05)
    label_robot, frame, scene = map(int, observation.tensors["label"])
    task = observation.task
    identity = {"robot": get_robot_key(observation.site_id, observation.robot_id),
                "attempt": compute_attempt_key(task.id, task.attempt) if task else NO_TAG,
                "version": int(sys.argv[1])}
    state = json.loads(observation.state or "{}")
    return Chunk(waypoints, step_s=0.05, state=json.dumps(identity).encode(), outputs={
        **identity, **{f"state_{name}": value for name, value in state.items()},
        "brain": int(os.environ["FLEETBRAIN_BRAIN_ID"]) % TAG_MODULUS,
        "label_robot": label_robot, "frame": frame, "scene": scene,
        "image_error": round(measure_image_error(np.asarray(observation.tensors["camera"]),
                                                 label_robot, frame))})


def compute_chunks(batch: Sequence[Observation]) -> list[Chunk | None]:
    # time.sleep fails under libfaketime.
    select.select([], [], [], BATCH_BASE_S + PER_ROBOT_S * len(batch))
    return list(map(compute_chunk, batch))


if __name__ == "__main__":
    serve_policy(compute_chunks,
                 example_tensors={"camera": render_frame(0, 0), "label": np.zeros(3, np.int32)})
