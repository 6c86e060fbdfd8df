"""A policy that runs its model only for tasks, for reference_inputs_test.cpp.

A task's payload selects its effect, and a task whose id is the path of a file raises. Each chunk
holds the number of calls so far.
"""

import os

from fleetbrain.policy import Chunk, Observation, serve_policy


class TaskModelPolicy:
    def __init__(self) -> None:
        self.call_count = 0
        self.is_broken = False
        self.failing_robot_ids: set[int] = set()

    def compute_chunks(self, batch: list[Observation]) -> list[Chunk | None]:
        self.call_count += 1
        for entry in batch:
            if entry.task is None:
                continue
            effect = entry.task.parse_payload()
            self.is_broken |= effect == "break_process"
            if effect == "break_robot":
                self.failing_robot_ids.add(entry.robot_id)
            if self.is_broken:
                raise RuntimeError("illegal memory access")
            if (effect == "raise" or entry.robot_id in self.failing_robot_ids
                    or os.path.exists(entry.task.id)):
                raise ValueError("unknown item")
        return [Chunk([[self.call_count, 0]], 0.1) for _ in batch]


if __name__ == "__main__":
    serve_policy(TaskModelPolicy().compute_chunks, warm_up_batch_sizes=[1])
