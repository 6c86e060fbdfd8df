"""The messages between a brain and its worker, as in src/policy/python/worker_protocol.h."""

import json
import mmap
import os
import socket
import struct
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy.chunk_encoding import EncodedChunk
from fleetbrain.policy.values import (
    Batch, Joint, Observation, PickState, Plan, Purpose, Task, split_rows)

VERSION = 1
PREFIX = struct.Struct("<III")
DESCRIPTOR = struct.Struct("i")

Buffer = NDArray[np.uint8]


class ConnectionClosedError(Exception):
    """The brain has closed its end of the socket."""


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

    def send_chunks(self, chunks: Sequence[EncodedChunk], refresh_duration_s: float = 0) -> None:
        faults = [(index, chunk.has_raised, chunk.error)
                  for index, chunk in enumerate(chunks) if chunk.description is None]
        self.send_reply({"chunks": [chunk.description for chunk in chunks], "faults": faults,
                         "refresh_duration_s": refresh_duration_s,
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
        batch = Batch([decode_observation(self.header["observations"][index], plans[index], data,
                                          [rows[index] for _, rows in stacks], joints)
                       for index in indices], stacks)
        if "contexts" in self.header:
            for index, observation in zip(indices, batch):
                decode_context(self.header["contexts"][index], data, observation)
        return batch


def decode_tensor(fields: list[Any], data: Buffer) -> Any:
    _, dtype, shape, start, size = fields
    return np.ndarray(shape, dtype, data, start) if dtype else data[start:start + size].tobytes()


def decode_plan(fields: list[Any], data: Buffer, joint_count: int) -> Plan:
    step_ns, row_count, has_velocities, offset = fields
    arrays: NDArray[np.float32] = np.ndarray(
        (1 + has_velocities, row_count, joint_count), "<f4", data, offset)
    return Plan(arrays[0], step_ns / 1e9, arrays[1] if has_velocities else None)


def decode_context(fields: list[Any], data: Buffer, observation: Observation) -> None:
    (observation.sequence, time_ns, observation.scene_version, attempt, pick_state, is_calibration,
     state_offset, state_size, observation.cache_use) = fields
    observation.observation_time_s = time_ns / 1e9
    if state_size:
        observation.state = data[state_offset:state_offset + state_size].tobytes()
    if is_calibration:
        observation.purpose = Purpose.CALIBRATION
    if observation.task:
        observation.task.attempt = attempt
        observation.task.pick_state = PickState(pick_state)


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
