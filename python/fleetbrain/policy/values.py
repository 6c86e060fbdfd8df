"""The arguments and the results of a policy function."""

import json
import operator
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray


@dataclass(frozen=True)
class Joint:
    """`type` is "revolute" or "continuous" (radians), "prismatic" or "gripper" (metres).

    The range of a continuous joint can be infinite.
    """

    name: str
    type: str
    min_position: float
    max_position: float
    max_velocity: float
    max_acceleration: float


@dataclass(slots=True)
class Task:
    """Without `has_permit`, the robot refuses a new grasp."""

    id: str
    payload_text: str
    has_permit: bool

    def parse_payload(self) -> Any:
        """Returns the warehouse system's JSON value, or None if it gave none."""
        return json.loads(self.payload_text or "null")


@dataclass(slots=True)
class Plan:
    """The rest of a robot's previous chunk. Row i is i * step_s after the new chunk's start."""

    positions: NDArray[np.float32]
    step_s: float
    velocities: NDArray[np.float32] | None = None


@dataclass(slots=True)
class Observation:
    """One robot's request. Joint values are in the order of `joints`; times are in seconds.

    The chunk starts `delay_s` after the observation, and expires `horizon_s` after it. Until it
    starts, the robot runs the committed motion, whose rows are `committed_step_s` apart: the first
    is at the observation, and the last is where the chunk must begin. An opaque tensor is `bytes`,
    and an image that the robot's runtime has compressed is an array. `previous_plan` is None if no
    earlier chunk reaches beyond the start.
    """

    site_id: int
    robot_id: int
    joints: tuple[Joint, ...]
    joint_positions: NDArray[np.float32]
    joint_velocities: NDArray[np.float32]
    tensors: dict[str, Any]
    task: Task | None
    delay_s: float
    horizon_s: float
    committed_step_s: float
    committed_positions: NDArray[np.float32]
    committed_velocities: NDArray[np.float32]
    previous_plan: Plan | None = None


class Batch(list[Observation]):
    """The observations of one call of a policy function."""

    def __init__(self, observations: Iterable[Observation],
                 stacks: Iterable[tuple[NDArray[Any], list[NDArray[Any]]]] = ()) -> None:
        """`stacks` has arrays, each with its rows, that are tensors of `observations`."""
        super().__init__(observations)
        self._stacks = list(stacks)

    def stack_tensor(self, name: str) -> NDArray[Any]:
        """Returns a contiguous array whose row i is, and shares memory with, self[i].tensors[name].

        It copies nothing for an observation with images, unless the list or those tensors have been
        replaced or reordered.
        """
        tensors = [entry.tensors[name] for entry in self]
        for stack, rows in self._stacks:
            if len(rows) == len(tensors) and all(map(operator.is_, rows, tensors)):
                return stack
        stack = np.stack(tensors)
        self._stacks.append((stack, split_rows(stack)))
        for entry, row in zip(self, self._stacks[-1][1]):
            entry.tensors[name] = row
        return stack


def split_rows(stack: NDArray[Any]) -> list[NDArray[Any]]:
    """Returns views, also of an array with one dimension."""
    return [stack[index, ...] for index in range(len(stack))]


@dataclass(slots=True)
class Chunk:
    """1 to 256 waypoints of shape (waypoint_count, joint_count), the first at the chunk's start.

    Without `velocities` the robot estimates them. A chunk that ends in motion expires at its last
    waypoint, so it should span horizon_s - delay_s.
    """

    positions: ArrayLike
    step_s: float
    velocities: ArrayLike | None = None
