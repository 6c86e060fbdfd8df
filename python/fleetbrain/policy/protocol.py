"""The messages between a brain and its worker, as in src/policy/python/worker_protocol.h."""

import itertools
import json
import socket
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fleetbrain.policy.values import Chunk, Joint, Observation, Plan, Task

VERSION = 1
PREFIX = struct.Struct("<III")
MAX_WAYPOINT_COUNT = 256
MIN_STEP_S = 1e-6
MAX_STEP_S = 60.0
MAX_ERROR_LENGTH = 200

Buffer = NDArray[np.uint8]
Request = tuple[list[Any], list[Any] | None]  # The fields of an observation and of its plan.


class ConnectionClosedError(Exception):
    """The brain has closed its end of the socket."""


class EncodedChunk(NamedTuple):
    description: tuple[float, int, bool] | None
    data: bytes
    error: str = ""  # Why there is no chunk.
    has_raised: bool = False


def receive_bytes(connection: socket.socket, size: int) -> Buffer:
    """Returns a new buffer, so the policy may keep the arrays that refer to it."""
    buffer = np.empty(size, np.uint8)
    remainder = buffer.data
    while remainder:
        received_size = connection.recv_into(remainder, 0, socket.MSG_WAITALL)
        if received_size == 0:
            raise ConnectionClosedError()
        remainder = remainder[received_size:]
    return buffer


def receive_request(connection: socket.socket) -> tuple[dict[str, Any], Buffer]:
    version, data_size, header_size = PREFIX.unpack(receive_bytes(connection, PREFIX.size).data)
    if version != VERSION:
        raise ValueError(f"the brain uses protocol version {version}, expected {VERSION}")
    body = receive_bytes(connection, data_size + header_size)
    return json.loads(body[data_size:].tobytes()), body


def send_reply(connection: socket.socket, header: dict[str, Any], data: bytes = b"") -> None:
    text = json.dumps(header).encode()
    connection.sendall(PREFIX.pack(VERSION, len(data), len(text)) + data + text)


def send_chunks(connection: socket.socket, chunks: Sequence[EncodedChunk]) -> None:
    faults = [(index, chunk.has_raised, chunk.error)
              for index, chunk in enumerate(chunks) if chunk.description is None]
    send_reply(connection, {"chunks": [chunk.description for chunk in chunks], "faults": faults},
               b"".join(chunk.data for chunk in chunks))


def list_requests(header: dict[str, Any]) -> list[Request]:
    return list(itertools.zip_longest(header["observations"], header.get("previous_plans", [])))


def decode_plan(fields: list[Any], data: Buffer, joint_count: int) -> Plan:
    step_ns, row_count, has_velocities, offset = fields
    arrays: NDArray[np.float32] = np.ndarray(
        (1 + has_velocities, row_count, joint_count), "<f4", data, offset)
    return Plan(arrays[0], step_ns / 1e9, arrays[1] if has_velocities else None)


def decode_observation(request: Request, data: Buffer, joints: tuple[Joint, ...]) -> Observation:
    fields, plan_fields = request
    site_id, robot_id, delay_ns, horizon_ns, step_ns, row_count, offset, task, tensors = fields
    rows: NDArray[np.float32] = np.ndarray((2 + 2 * row_count, len(joints)), "<f4", data, offset)
    return Observation(
        site_id, robot_id, joints, rows[0], rows[1],
        {name: np.ndarray(shape, dtype, data, start) if dtype else
         data[start:start + size].tobytes() for name, dtype, shape, start, size in tensors},
        Task(*task) if task else None, delay_ns / 1e9, horizon_ns / 1e9, step_ns / 1e9,
        rows[2:2 + row_count], rows[2 + row_count:],
        decode_plan(plan_fields, data, len(joints)) if plan_fields else None)


def convert_waypoints(name: str, values: ArrayLike, joint_count: int) -> NDArray[np.float32]:
    array: NDArray[np.float32] = np.asarray(values, "<f4")
    if array.shape[1:] != (joint_count,) or not 1 <= len(array) <= MAX_WAYPOINT_COUNT:
        raise ValueError(f"Chunk.{name} has shape {array.shape}, "
                         f"expected (1 to {MAX_WAYPOINT_COUNT}, {joint_count})")
    if not np.isfinite(array).all():
        raise ValueError(f"Chunk.{name} has a value that is not finite")
    return array


def encode_error(error: Exception, has_raised: bool) -> EncodedChunk:
    text = f"{type(error).__name__}: {error}"[:MAX_ERROR_LENGTH]
    return EncodedChunk(None, b"", text.encode(errors="replace").decode(), has_raised)


def encode_chunk(chunk: Chunk | None, joint_count: int) -> EncodedChunk:
    """Encodes a refusal in place of a chunk that a robot would reject."""
    if chunk is None:
        return EncodedChunk(None, b"", "the policy returned None")
    try:
        return convert_chunk(chunk, joint_count)
    except Exception as error:
        return encode_error(error, has_raised=False)


def convert_chunk(chunk: Chunk, joint_count: int) -> EncodedChunk:
    if not isinstance(chunk, Chunk):
        raise TypeError(f"the policy returned {type(chunk).__name__}, expected Chunk or None")
    if not MIN_STEP_S <= chunk.step_s <= MAX_STEP_S:
        raise ValueError(f"Chunk.step_s={chunk.step_s}, expected {MIN_STEP_S} to {MAX_STEP_S}")
    positions = convert_waypoints("positions", chunk.positions, joint_count)
    data = positions.tobytes()
    if chunk.velocities is not None:
        velocities = convert_waypoints("velocities", chunk.velocities, joint_count)
        if len(velocities) != len(positions):
            raise ValueError(f"Chunk has {len(velocities)} rows of velocities "
                             f"for {len(positions)} rows of positions")
        data += velocities.tobytes()
    return EncodedChunk((float(chunk.step_s), len(positions), chunk.velocities is not None), data)
