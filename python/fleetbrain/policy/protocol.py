"""The messages between a brain and its worker, as in src/policy/python/worker_protocol.h."""

import json
import mmap
import os
import socket
import struct
import weakref
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fleetbrain.policy.values import Batch, Chunk, Joint, Observation, Plan, Task, split_rows

VERSION = 1
PREFIX = struct.Struct("<III")
DESCRIPTOR = struct.Struct("i")
MAX_WAYPOINT_COUNT = 256
MIN_STEP_S = 1e-6
MAX_STEP_S = 60.0
MAX_ERROR_LENGTH = 200

Buffer = NDArray[np.uint8]


class ConnectionClosedError(Exception):
    """The brain has closed its end of the socket."""


class EncodedChunk(NamedTuple):
    description: tuple[float, int, bool] | None
    data: bytes
    error: str = ""  # Why there is no chunk.
    has_raised: bool = False


class Connection:
    """The socket to the brain, and the buffers that the brain shares with this process."""

    def __init__(self, stream: socket.socket) -> None:
        self.stream = stream
        self.mappings: dict[int, mmap.mmap] = {}
        # Each array in a buffer refers to its owner, which therefore lives as long as any of them.
        self.owners: weakref.WeakValueDictionary[int, Buffer] = weakref.WeakValueDictionary()

    def receive_bytes(self, size: int) -> Buffer:
        buffer = np.empty(size, np.uint8)
        remainder = buffer.data
        while remainder:
            received_size = self.stream.recv_into(remainder, 0, socket.MSG_WAITALL)
            if received_size == 0:
                raise ConnectionClosedError()
            remainder = remainder[received_size:]
        return buffer

    def receive_request(self) -> tuple[dict[str, Any], Buffer]:
        prefix, controls, _, _ = self.stream.recvmsg(
            PREFIX.size, socket.CMSG_SPACE(DESCRIPTOR.size), socket.MSG_CMSG_CLOEXEC)
        if len(prefix) < PREFIX.size:
            prefix += self.receive_bytes(PREFIX.size - len(prefix)).tobytes()
        version, data_size, header_size = PREFIX.unpack(prefix)
        if version != VERSION:
            raise ValueError(f"the brain uses protocol version {version}, expected {VERSION}")
        body = self.receive_bytes(data_size + header_size)
        header = json.loads(body[data_size:].tobytes())
        for _, _, control_data in controls:
            descriptor, = DESCRIPTOR.unpack(control_data)
            self.mappings[header["buffer_index"]] = mmap.mmap(descriptor, 0)
            os.close(descriptor)
        return header, body

    def open_buffer(self, buffer_index: int) -> Buffer:
        """The brain does not write the buffer again while a view of the result exists."""
        owner = self.owners[buffer_index] = np.frombuffer(self.mappings[buffer_index], np.uint8)
        return owner

    def send_reply(self, header: dict[str, Any], data: bytes = b"") -> None:
        text = json.dumps(header).encode()
        self.stream.sendall(PREFIX.pack(VERSION, len(data), len(text)) + data + text)

    def send_chunks(self, chunks: Sequence[EncodedChunk]) -> None:
        faults = [(index, chunk.has_raised, chunk.error)
                  for index, chunk in enumerate(chunks) if chunk.description is None]
        self.send_reply({"chunks": [chunk.description for chunk in chunks], "faults": faults,
                         "retained_buffer_mask": sum(1 << index for index in self.owners)},
                        b"".join(chunk.data for chunk in chunks))


class BatchRequest:
    """Receives one batch, and gives each call of the policy arrays of its own."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.header, self.data = connection.receive_request()
        self.size = len(self.header["observations"])
        self.is_first_call = True

    def decode_batch(self, indices: range, joints: tuple[Joint, ...]) -> Batch:
        """The first call must name all indices."""
        stacks = []
        if "buffer_index" in self.header and self.is_first_call:
            buffer = self.connection.open_buffer(self.header["buffer_index"])
            for dtype, shape, offset in self.header["stacks"]:
                stack: NDArray[Any] = np.ndarray((self.size, *shape), dtype, buffer, offset)
                stacks.append((stack, split_rows(stack)))
        elif "buffer_index" in self.header:
            self.connection.send_reply({"type": "resend"})
            self.header, self.data = self.connection.receive_request()
        self.is_first_call = False
        data = self.data.copy()
        plans = self.header.get("previous_plans", [None] * self.size)
        return Batch([decode_observation(self.header["observations"][index], plans[index], data,
                                         [rows[index] for _, rows in stacks], joints)
                      for index in indices], stacks)


def decode_tensor(fields: list[Any], data: Buffer) -> Any:
    _, dtype, shape, start, size = fields
    return np.ndarray(shape, dtype, data, start) if dtype else data[start:start + size].tobytes()


def decode_plan(fields: list[Any], data: Buffer, joint_count: int) -> Plan:
    step_ns, row_count, has_velocities, offset = fields
    arrays: NDArray[np.float32] = np.ndarray(
        (1 + has_velocities, row_count, joint_count), "<f4", data, offset)
    return Plan(arrays[0], step_ns / 1e9, arrays[1] if has_velocities else None)


def decode_observation(fields: list[Any], plan_fields: list[Any] | None, data: Buffer,
                       shared_arrays: list[NDArray[Any]], joints: tuple[Joint, ...]) -> Observation:
    site_id, robot_id, delay_ns, horizon_ns, step_ns, row_count, offset, task, tensors = fields
    rows: NDArray[np.float32] = np.ndarray((2 + 2 * row_count, len(joints)), "<f4", data, offset)
    return Observation(
        site_id, robot_id, joints, rows[0], rows[1],
        {tensor[0]: shared_arrays[tensor[1]] if len(tensor) == 2 else decode_tensor(tensor, data)
         for tensor in tensors},
        Task(*task) if task else None, delay_ns / 1e9, horizon_ns / 1e9, step_ns / 1e9,
        rows[2:2 + row_count], rows[2 + row_count:],
        decode_plan(plan_fields, data, len(joints)) if plan_fields else None)


def convert_waypoints(name: str, values: ArrayLike, joint_count: int) -> NDArray[np.float32]:
    array: NDArray[np.float32] = np.asarray(values, "<f4")
    if array.shape[1:] != (joint_count,) or not 1 <= len(array) <= MAX_WAYPOINT_COUNT:
        raise ValueError(f"Chunk.{name} has shape {array.shape}, "
                         f"expected (1 to {MAX_WAYPOINT_COUNT}, {joint_count})")
    # Counting is several times faster than ndarray.all for a small array.
    if np.count_nonzero(np.isfinite(array)) < array.size:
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
