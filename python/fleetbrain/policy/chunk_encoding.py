"""Validates a policy's results, and converts them for the reply to the brain."""

import functools
import json
from typing import NamedTuple, get_args

import numpy as np
from numpy.typing import ArrayLike

from fleetbrain.policy.attachments import convert_outputs, convert_state
from fleetbrain.policy.values import ActionChunk, ActionKind, Chunk, Joint

MAX_WAYPOINT_COUNT = 256
MIN_STEP_S = 1e-6
MAX_STEP_S = 60.0
MAX_ERROR_LENGTH = 200
ACTION_KINDS = get_args(ActionKind)
FLOAT32 = np.dtype("<f4")


class EncodedChunk(NamedTuple):
    description: str | None  # JSON.
    data: bytes
    error: str = ""  # Why there is no chunk.
    has_raised: bool = False


def convert_rows(name: str, values: ArrayLike, column_count: int) -> tuple[int, bytes]:
    """Returns the row count and the data."""
    array = np.asarray(values, FLOAT32)
    if array.shape[1:] != (column_count,) or not 1 <= len(array) <= MAX_WAYPOINT_COUNT:
        raise ValueError(f"{name} has shape {array.shape}, "
                         f"expected (1 to {MAX_WAYPOINT_COUNT}, {column_count})")
    data = array.tobytes()
    # The high byte of a value that is not finite is 0x7F or 0xFF. The search avoids NumPy's
    # functions, which are slow on the cold caches that follow a model's call.
    high_bytes = data[3::4]
    if (0x7F in high_bytes or 0xFF in high_bytes) and not np.isfinite(array).all():
        raise ValueError(f"{name} has a value that is not finite")
    return len(array), data


@functools.lru_cache
def describe_waypoints(step_s: float, row_count: int, has_velocities: bool) -> str:
    return json.dumps((step_s, row_count, has_velocities))


def describe_error(error: Exception) -> str:
    return f"{type(error).__name__}: {error}"[:MAX_ERROR_LENGTH].encode(errors="replace").decode()


def encode_error(error: Exception, has_raised: bool) -> EncodedChunk:
    return EncodedChunk(None, b"", describe_error(error), has_raised)


class ChunkEncoder:
    def __init__(self, joints: tuple[Joint, ...], accepts_attachments: bool) -> None:
        self.joint_count = len(joints)
        self.joint_indices = {joint.name: index for index, joint in enumerate(joints)}
        self.accepts_attachments = accepts_attachments

    def convert_chunk(self, chunk: Chunk | None) -> EncodedChunk:
        if chunk is None:
            return EncodedChunk(None, b"", "the policy returned None")
        if not isinstance(chunk, Chunk):
            raise TypeError(f"the policy returned {type(chunk).__name__}, expected Chunk or None")
        if not MIN_STEP_S <= chunk.step_s <= MAX_STEP_S:
            raise ValueError(f"Chunk.step_s={chunk.step_s}, expected {MIN_STEP_S} to {MAX_STEP_S}")
        columns = self.convert_columns(chunk) if isinstance(chunk, ActionChunk) else None
        column_count = self.joint_count if columns is None else len(columns)
        row_count, data = convert_rows("Chunk.positions" if columns is None else "actions",
                                       chunk.positions, column_count)
        if chunk.velocities is not None:
            velocity_row_count, velocity_data = convert_rows("Chunk.velocities", chunk.velocities,
                                                             column_count)
            if velocity_row_count != row_count:
                raise ValueError(f"Chunk has {velocity_row_count} rows of velocities "
                                 f"for {row_count} rows of positions")
            data += velocity_data
        waypoints = float(chunk.step_s), row_count, chunk.velocities is not None
        outputs = convert_outputs(chunk) if chunk.outputs else {}
        state = convert_state(chunk)
        if not outputs and not state and columns is None:
            return EncodedChunk(describe_waypoints(*waypoints), data)
        if not self.accepts_attachments:
            raise ValueError("outputs, a state and actions need a brain of 0.5.0 or later")
        description = (*waypoints, {"outputs": outputs, "state_bytes": len(state)},
                       *([] if columns is None else [columns]))
        return EncodedChunk(json.dumps(description), data + state)

    def convert_columns(self, chunk: ActionChunk) -> list[tuple[int, int]]:
        """Returns each column's joint index and kind."""
        if chunk.columns is None:
            return [(index, 0) for index in range(self.joint_count)]
        for name, kind in chunk.columns.items():
            if name not in self.joint_indices or kind not in ACTION_KINDS:
                raise ValueError(f"columns[{name!r}]={kind!r}, expected one of {ACTION_KINDS} "
                                 f"for one of {list(self.joint_indices)}")
        return [(self.joint_indices[name], ACTION_KINDS.index(kind))
                for name, kind in chunk.columns.items()]
