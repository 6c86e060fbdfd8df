"""A policy whose behaviour is chosen by each robot's task id, for python_policy_test.cpp."""

import ast
import os
import signal
import subprocess
import sys
import time

import numpy as np

from fleetbrain.policy import Chunk, Observation, Task, serve_policy

CONSTANT_CHUNKS = {
    "far_positions": Chunk([[1e4, 0]], 0.1),
    "far_actions": Chunk.from_actions([[1e4, 0]] * 10, 20),
    "actions": Chunk.from_actions([[1, 0]] * 10, 20),
    "hold": Chunk.hold_position(),
    "refusal": None,
}


def attach_values(entry: Observation, task: Task) -> Chunk:
    """The task's payload is a Python literal of the outputs."""
    context = (f" {entry.sequence} {entry.observation_time_s} {entry.scene_version} "
               f"{task.attempt} {task.pick_state.name} {entry.purpose.name}")
    return Chunk([[0, 0]], 0.25, outputs=ast.literal_eval(task.payload_text),
                 state=entry.state and entry.state + context.encode())


class ScriptedPolicy:
    def __init__(self) -> None:
        self.call_count = 0
        self.is_broken = "broken" in sys.argv
        self.has_diverged = False
        self.purposes: dict[str, None] = {}  # In the order of their first use.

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
        self.purposes[entry.purpose.name] = None
        if action == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        elif action == "terminate":
            signal.raise_signal(signal.SIGTERM)
        elif action == "exit":
            sys.exit(0)
        elif action == "hang":
            time.sleep(3600)
        elif action == "garbage":
            os.write(3, b"x" * 100)
        elif action == "daemon":
            daemon = subprocess.Popen(["sleep", "600"], start_new_session=True)
            return Chunk([[os.getpid(), daemon.pid]], 0.1)
        elif action == "count":
            return Chunk([[self.call_count, entry.joint_positions[0]]], 0.1)
        elif action == "attach" and entry.task:
            return attach_values(entry, entry.task)
        elif action == "actions" and entry.task:
            row, *arguments = ast.literal_eval(entry.task.payload_text)
            return Chunk.from_actions([row] * 10, *arguments)
        elif action == "hold":
            return Chunk.hold_position()
        elif action == "purposes":
            return Chunk([[0, 0]], 0.1, state=" ".join(self.purposes).encode())
        elif action == "continue":
            plan = entry.previous_plan
            return Chunk(plan.positions, plan.step_s, plan.velocities) if plan else None
        self.is_broken |= action == "break"
        self.has_diverged |= action == "diverge"
        action = "nan" if self.has_diverged else action
        if self.is_broken or action == "raise":
            time.sleep(2 if "slow_raise" in sys.argv else 0)
            raise RuntimeError("out of accelerator memory")
        if action == "describe":
            return self.describe_observation(entry)
        if action.startswith("value="):
            return Chunk([[0, float(action.removeprefix("value="))]], 0.1)
        return {"refuse": None, "nan": Chunk([[np.nan, 0]], 0.1), "shape": Chunk([[0]], 0.1)}.get(
            action, Chunk([[entry.robot_id, 0]], 0.1, entry.committed_velocities[-1:]))

    def compute_chunks(self, batch: list[Observation]) -> list[Chunk | None]:
        self.call_count += 1
        if "slow" in sys.argv:
            time.sleep(0.1)
        if "in_place" in sys.argv:
            for entry in batch:
                entry.joint_positions += 10
        return [self.compute_chunk(entry) for entry in batch]


if __name__ == "__main__":
    if "sigterm_handler" in sys.argv:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    if "no_list" in sys.argv:
        serve_policy(lambda batch: None)  # type: ignore[arg-type, return-value]
    if sys.argv[-1] in CONSTANT_CHUNKS:
        serve_policy(lambda batch: [CONSTANT_CHUNKS[sys.argv[-1]]] * len(batch))
    serve_policy(ScriptedPolicy().compute_chunks,
                 warm_up_batch_sizes=[1, 8, 64, 128] if "padded" in sys.argv else None)
