"""One arm on the Python SDK of docs/guides/robot_integration.md, which records its own ticks."""

import resource
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from api_client import WAIT_TIMEOUT_S
from cluster import BINARY_DIRECTORY

sys.path.append(str(BINARY_DIRECTORY.parent / "python"))
from fleetbrain.robot import (  # noqa: E402
    Joint, JointType, PickOutcome, PickState, RobotRuntime, TickOutput, TickTimer)

JOINTS = [
    Joint("base_x", JointType.PRISMATIC, -5, 5, 1.5, 8),
    Joint("base_y", JointType.PRISMATIC, -5, 5, 1.5, 8),
    Joint("waist", JointType.REVOLUTE, -3, 3, 2.5, 15),
    Joint("shoulder", JointType.REVOLUTE, -1.5, 2, 2.5, 15),
    Joint("elbow", JointType.REVOLUTE, -2.8, 0, 2.5, 15),
    Joint("gripper", JointType.GRIPPER, 0, 0.1, 0.6, 12),
]
SCENE = np.array([1, 0.3, 0.5, 0.5, 0, 0.6, 0, 0.8], np.float32)


def count_thread_blocks() -> int:
    """Returns how often the calling thread has blocked. Preemption does not count."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


class ProbeRobot:
    """Ticks only within run_until. Use it in a process without other Python threads."""

    def __init__(self, credentials_path: Path, fallback: Any = None) -> None:
        # The (epoch, sequence) of each tick that ran a chunk, over all boots.
        self.chunk_ticks: list[tuple[int, int]] = []
        self.blocked_tick_count = 0
        self._credentials_path = credentials_path
        self._fallback = fallback
        self._boot_count = 0
        self.boot_with_blank_disk()

    def boot_with_blank_disk(self) -> None:
        self._boot_count += 1
        self.boot_with_journal(self._credentials_path.with_suffix(f".{self._boot_count}"))

    def boot_with_journal(self, journal_path: Path) -> None:
        """The previous runtime stops unless the caller holds a reference to it."""
        self.journal_path = journal_path
        self.runtime = RobotRuntime(JOINTS, self._credentials_path, journal_path,
                                    fallback=self._fallback)
        self.runtime.set_observation({"scene": SCENE})
        self._state = np.array([0, 0, 0, 1, -2, 0.08]), np.zeros(len(JOINTS))

    def run_until(self, predicate: Callable[[TickOutput], object], description: str) -> TickOutput:
        timer, deadline = TickTimer(0.005), time.monotonic() + WAIT_TIMEOUT_S
        while time.monotonic() < deadline:
            timer.wait_for_next_tick()
            block_count = count_thread_blocks()
            output = self.runtime.compute_command(*self._state)
            self.blocked_tick_count += count_thread_blocks() > block_count
            self._state = output.positions, output.velocities
            if output.sequence:
                self.chunk_ticks.append((output.epoch, output.sequence))
            if predicate(output):
                return output
        raise TimeoutError(f"waited {WAIT_TIMEOUT_S} s for {description}")

    def run_for_duration(self, duration_s: float) -> list[TickOutput]:
        outputs: list[TickOutput] = []
        deadline = time.monotonic() + duration_s

        def record_output(output: TickOutput) -> bool:
            outputs.append(output)
            return time.monotonic() > deadline

        self.run_until(record_output, "the end of the duration")
        return outputs

    def run_new_chunk(self) -> None:
        """Runs until a chunk starts that is later than any that ran or was in flight."""
        sequences: set[int] = set()

        def has_new_chunk(output: TickOutput) -> bool:
            sequences.add(output.sequence)
            return len(sequences - {0}) > 10

        self.run_until(has_new_chunk, "new chunks")

    def use_permit(self) -> str:
        """Returns the id of the next task, once its permit is used."""
        def has_used_permit(output: TickOutput) -> bool:
            if output.pick_state == PickState.ASSIGNED:
                self.runtime.request_permit()
            return output.pick_state == PickState.GRASPING or self.runtime.use_permit()

        task = self.run_until(has_used_permit, "a permit").task
        assert task is not None
        return task.id

    def run_attempt(self, is_picked: bool) -> str:
        """Returns the id of the next task, once the outcome of its attempt is saved."""
        task_id = self.use_permit()
        self.save_outcome(is_picked)
        return task_id

    def save_outcome(self, is_picked: bool) -> None:
        saved_count = self.get_saved_count()
        self.report_outcome(is_picked)
        self.run_until(lambda _: self.get_saved_count() > saved_count, "the saved outcome")

    def report_outcome(self, is_picked: bool) -> None:
        self.runtime.report_outcome(PickOutcome.PICKED if is_picked else PickOutcome.FAILED)

    def get_saved_count(self) -> int:
        """Returns how many outcomes this boot knows to be saved."""
        return self.runtime.get_status().counters.saved_outcome_count
