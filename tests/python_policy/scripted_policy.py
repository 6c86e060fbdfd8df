"""A policy whose behaviour is chosen by each robot's task id, for python_policy_test.cpp."""

import os
import signal
import sys
import time

import numpy as np

from fleetbrain.policy import Chunk, Observation, serve_policy


class ScriptedPolicy:
    def __init__(self) -> None:
        self.call_count = 0
        self.is_broken = "broken" in sys.argv

    def describe_observation(self, entry: Observation) -> Chunk:
        assert entry.task is not None
        return Chunk([
            [entry.site_id, entry.robot_id], entry.joint_positions, entry.joint_velocities,
            entry.committed_positions[-1], entry.committed_velocities[-1],
            [entry.delay_s, entry.horizon_s], [entry.committed_step_s, entry.task.has_permit],
            [entry.task.parse_payload()["bin"], entry.joints[1].max_position],
            entry.tensors["depth"][1], list(entry.tensors["jpeg"]),
            [self.call_count, int(os.environ["FLEETBRAIN_WORKER_INDEX"])]], 0.25)

    def compute_chunk(self, entry: Observation) -> Chunk | None:
        action = entry.task.id if entry.task else ""
        if action == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        elif action == "hang":
            time.sleep(3600)
        elif action == "garbage":
            os.write(3, b"x" * 100)
        self.is_broken |= action == "break"
        if self.is_broken or action == "raise":
            raise RuntimeError("out of accelerator memory")
        if action == "describe":
            return self.describe_observation(entry)
        return {"refuse": None, "nan": Chunk([[np.nan, 0]], 0.1), "shape": Chunk([[0]], 0.1)}.get(
            action, Chunk([[entry.robot_id, 0]], 0.1, entry.committed_velocities[-1:]))

    def compute_chunks(self, batch: list[Observation]) -> list[Chunk | None]:
        self.call_count += 1
        return [self.compute_chunk(entry) for entry in batch]


if __name__ == "__main__":
    if "no_list" in sys.argv:
        serve_policy(lambda batch: None)  # type: ignore[arg-type, return-value]
    serve_policy(ScriptedPolicy().compute_chunks)
