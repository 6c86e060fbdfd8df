"""The arguments and the results of a policy function."""

import enum
import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

# A number for the whole chunk, one number for each waypoint, or numbers by their time in seconds
# from the first waypoint.
Output: TypeAlias = ArrayLike | Mapping[float, float]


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


@dataclass(slots=True)
class Task:
    """Without `has_permit`, the robot refuses a new grasp.

    A robot with an SDK before 0.3.0 has `attempt` 0, and a `pick_state` of ASSIGNED or PERMITTED.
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
    chunk that the new one continues, or empty if that was for another attempt or model version.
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
