"""The arguments and the results of a policy function."""

import enum
import json
import operator
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

# A number for the whole chunk, one number for each row, or numbers by their time in seconds from
# the first row.
Output: TypeAlias = ArrayLike | Mapping[float, float]
# "delta" is the distance from the observed position.
ActionKind: TypeAlias = Literal["position", "delta", "velocity"]
Cache: TypeAlias = dict[str, Any]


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


class PickState(enum.IntEnum):
    """The states of fleetbrain.robot.PickState in which a robot has a task."""

    ASSIGNED = 1
    PERMIT_REQUESTED = 2
    PERMITTED = 3
    GRASPING = 4
    PERMIT_SPENT = 5
    INTERRUPTED = 6


class Purpose(enum.Enum):
    """Why a policy gets an observation. A robot runs only the chunks of CONTROL."""

    CONTROL = enum.auto()
    WARM_UP = enum.auto()  # The example, before the worker is ready.
    CALIBRATION = enum.auto()  # The example or an earlier input, to time or to test the worker.


@dataclass(slots=True)
class Task:
    """Without `has_permit`, the robot refuses a new grasp.

    A robot with an SDK before 0.5.0 has `attempt` 0, and a `pick_state` of ASSIGNED or PERMITTED.
    """

    id: str
    payload_text: str
    has_permit: bool
    attempt: int = 0
    pick_state: PickState = PickState.ASSIGNED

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

    `sequence` increases with each request of the robot, and `scene_version` changes whenever the
    robot voids its chunks. `observation_time_s` is on the robot's clock. `state` is that of the
    chunk that the new one continues, or empty if that was for another attempt.

    With [policy.cache], `cache` is the dict that the robot's previous observation had, unless
    `is_cache_new`. `cache_age_s` is the time since the observation that refreshed or created it.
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
    sequence: int = 0
    observation_time_s: float = 0.0
    scene_version: int = 0
    state: bytes = b""
    purpose: Purpose = Purpose.CONTROL
    cache: Cache = field(default_factory=dict)
    is_cache_new: bool = True
    cache_age_s: float = 0.0
    # The brain's instruction to the worker: the cache's id, its slot, and whether to refresh it.
    cache_use: tuple[int, int, bool] | None = field(default=None, repr=False)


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

    The robot's tick returns up to 16 named `outputs`; each value lasts until the next one or the
    end of the chunk. `state`, of up to 16 KiB, becomes the next Observation.state.
    """

    positions: ArrayLike
    step_s: float
    velocities: ArrayLike | None = None
    outputs: Mapping[str, Output] = field(default_factory=dict)
    state: bytes = b""

    @staticmethod
    def from_actions(actions: ArrayLike, rate_hz: float,
                     columns: Mapping[str, ActionKind] | None = None,
                     outputs: Mapping[str, Output] | None = None, state: bytes = b"") -> "Chunk":
        """Returns the chunk of a model that knows nothing of the committed motion.

        Row i of `actions` is the state (i + 1) / rate_hz after the observation, in SI units.
        `columns` names each column's joint and kind, in order; by default they are the positions of
        all joints. Other joints stop. The brain joins the actions to the committed motion within
        the joints' limits, and delays `outputs`, whose times count from the observation, with them.
        An output of the first row applies at once.
        """
        if not 0 < rate_hz < np.inf:
            raise ValueError(f"rate_hz={rate_hz}, expected a finite positive number")
        return ActionChunk(actions, 1 / rate_hz, None, outputs or {}, state, columns)

    @staticmethod
    def hold_position(outputs: Mapping[str, Output] | None = None, state: bytes = b"") -> "Chunk":
        """Returns the chunk that brings the committed motion to rest, and stays there."""
        return Chunk.from_actions(np.empty((1, 0)), 1, {}, outputs, state)


@dataclass(slots=True)
class ActionChunk(Chunk):
    """The result of Chunk.from_actions. `positions` holds the actions."""

    columns: Mapping[str, ActionKind] | None = None
