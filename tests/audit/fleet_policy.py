#!/usr/bin/python3
"""The policy of the fleet mode, written from docs/policies.md. It runs with every release.

Usage: fleet_policy.py POOL VERSION_NUMBER
It closes the gripper periodically, with or without a task or a permit. Its outputs say who
computed the chunk, for which request, and from which state.
"""

import json
import os
import random
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

from fleet_plan import (BATCH_BASE_S, BATCH_S_PER_ROBOT, CLOCK_MODULUS_S, DEFECTIVE_VERSIONS,
                        OUTPUT_MODULUS, compute_digest)
from fleetbrain.policy import Chunk, Observation, serve_policy

STEP_S = 0.04
CYCLE_S = 1.4
WAIST, GRIPPER = 2, 5
# With its padding, a state needs three packets.
STATE_PADDING_BYTES = 2500
BATCHES_BEFORE_DEFECT = 10


def compute_waypoints(observation: Observation) -> Any:
    times_s = np.arange(0, observation.horizon_s - observation.delay_s + 2 * STEP_S, STEP_S)
    # The releases before 0.3.0 give a policy no observation time.
    start_s = getattr(observation, "observation_time_s", time.clock_gettime(time.CLOCK_BOOTTIME))
    phases = 2 * np.pi * (start_s + observation.delay_s + times_s) / CYCLE_S
    start = observation.committed_positions[-1]
    targets = np.tile(start.astype(float), (len(times_s), 1))
    targets[:, GRIPPER] = 0.055 + 0.03 * np.cos(phases)
    if observation.task:
        targets[:, WAIST] = 0.15 * np.sin(phases)
    return targets + np.outer(np.exp(-times_s / 0.2), start - targets[0])


def encode_state(origin: dict[str, int]) -> bytes:
    header = json.dumps(origin).encode()
    return header + b"\n" + random.Random(header).randbytes(STATE_PADDING_BYTES)


def get_effect(observation: Observation) -> str:
    """A bad robot names its effect in a tensor, and a bad task in its payload."""
    payload = observation.task.parse_payload() if observation.task else None
    effect = bytes(observation.tensors.get("effect", b"")).decode().strip()
    return effect or (payload or {}).get("effect", "")


class Policy:
    def __init__(self, pool: str, version: int) -> None:
        self._pool, self._version = pool, version
        self._task_batch_count = 0

    def compute_chunks(self, batch: list[Observation]) -> list[Chunk | None]:
        end_time = time.monotonic() + BATCH_BASE_S + BATCH_S_PER_ROBOT * len(batch)
        self._task_batch_count += any(observation.task for observation in batch)
        if self._version in DEFECTIVE_VERSIONS and self._task_batch_count > BATCHES_BEFORE_DEFECT:
            raise RuntimeError(f"version={self._version} is defective")
        for observation in batch:
            self._apply_effect(observation)
        chunks = [None if get_effect(observation) == "refuse" else self._compute_chunk(observation)
                  for observation in batch]
        time.sleep(max(0, end_time - time.monotonic()))
        return chunks

    def _apply_effect(self, observation: Observation) -> None:
        effect = get_effect(observation)
        if effect == "raise":
            raise ValueError("effect=raise")
        if effect in ("crash", "hang"):
            with Path(os.environ["AUDIT_OUTPUT_DIRECTORY"], "failures.jsonl").open("a") as log:
                print(json.dumps({"site_id": observation.site_id, "robot": observation.robot_id,
                                  "time_s": time.time()}), file=log)
            time.sleep(3600 if effect == "hang" else 0)
            os._exit(1)

    def _compute_chunk(self, observation: Observation) -> Chunk:
        if not hasattr(observation, "state"):
            return Chunk(compute_waypoints(observation), STEP_S)
        task = observation.task
        origin = {"robot": observation.robot_id, "version": self._version,
                  "attempt": compute_digest(task and task.id, task and task.attempt),
                  "sequence": observation.sequence % OUTPUT_MODULUS,
                  "sequence_range": compute_digest(observation.sequence // OUTPUT_MODULUS)}
        outputs = {**origin, "pool": compute_digest(self._pool),
                   "scene": int(observation.tensors.get("scene", b"0")),
                   "observed_s": observation.observation_time_s % CLOCK_MODULUS_S}
        if observation.state:
            parent = json.loads(observation.state.partition(b"\n")[0])
            outputs |= {f"state_{key}": value for key, value in parent.items()}
            outputs["state_is_intact"] = observation.state == encode_state(parent)
        return Chunk(compute_waypoints(observation), STEP_S, outputs=outputs,
                     state=encode_state(origin))


if __name__ == "__main__":
    serve_policy(Policy(sys.argv[1], int(sys.argv[2])).compute_chunks)
