"""Validates a policy's results, and converts them for the reply to the brain."""

from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fleetbrain.policy.attachments import convert_outputs, convert_state
from fleetbrain.policy.values import ActionChunk, ActionKind, Chunk, Joint

MAX_WAYPOINT_COUNT = 256
MIN_STEP_S = 1e-6
MAX_STEP_S = 60.0
MAX_ERROR_LENGTH = 200
ACTION_KINDS = get_args(ActionKind)


class EncodedChunk(NamedTuple):
    description: tuple[Any, ...] | None
    data: bytes
    error: str = ""  # Why there is no chunk.
    has_raised: bool = False


def convert_rows(name: str, values: ArrayLike, column_count: int) -> NDArray[np.float32]:
    array: NDArray[np.float32] = np.asarray(values, "<f4")
    if array.shape[1:] != (column_count,) or not 1 <= len(array) <= MAX_WAYPOINT_COUNT:
        raise ValueError(f"{name} has shape {array.shape}, "
                         f"expected (1 to {MAX_WAYPOINT_COUNT}, {column_count})")
    # Counting is several times faster than ndarray.all for a small array.
    if np.count_nonzero(np.isfinite(array)) < array.size:
        raise ValueError(f"{name} has a value that is not finite")
    return array


def encode_error(error: Exception, has_raised: bool) -> EncodedChunk:
    text = f"{type(error).__name__}: {error}"[:MAX_ERROR_LENGTH]
    return EncodedChunk(None, b"", text.encode(errors="replace").decode(), has_raised)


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
        rows = (convert_rows("Chunk.positions", chunk.positions, self.joint_count)
                if columns is None else convert_rows("actions", chunk.positions, len(columns)))
        data = rows.tobytes()
        if chunk.velocities is not None:
            velocities = convert_rows("Chunk.velocities", chunk.velocities, rows.shape[1])
            if len(velocities) != len(rows):
                raise ValueError(f"Chunk has {len(velocities)} rows of velocities "
                                 f"for {len(rows)} rows of positions")
            data += velocities.tobytes()
        description: tuple[Any, ...] = (float(chunk.step_s), len(rows),
                                        chunk.velocities is not None)
        outputs = convert_outputs(chunk) if chunk.outputs else {}
        state = convert_state(chunk)
        if outputs or state or columns is not None:
            if not self.accepts_attachments:
                raise ValueError("outputs, a state and actions need a brain of 0.5.0 or later")
            description += ({"outputs": outputs, "state_bytes": len(state)},)
            description += () if columns is None else (columns,)
        return EncodedChunk(description, data + state)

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
