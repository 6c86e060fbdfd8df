"""The messages between a brain and its worker, as in src/policy/python/worker_protocol.h."""

import json
import mmap
import os
import select
import socket
import struct
import time
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy.chunk_encoding import FLOAT32, EncodedChunk
from fleetbrain.policy.values import (
    Batch, Joint, Observation, PickState, Plan, Purpose, Task, split_rows)

VERSION = 1
PREFIX = struct.Struct("<III")
DESCRIPTOR = struct.Struct("i")
CONTROL_SIZE = socket.CMSG_SPACE(DESCRIPTOR.size)
JSON_DECODER = json.JSONDecoder()
# A sleeping CPU needs about 0.1 ms to wake, so a busy worker first polls for its next batch.
MAX_POLL_S = 0.0005
MAX_POLL_SHARE = 0.025  # Of the previous batch's time.

Buffer = NDArray[np.uint8]


class ConnectionClosedError(Exception):
    """The brain has closed its end of the socket."""


class Connection:
    """The socket to the brain, and the buffers that the brain shares with this process."""

    def __init__(self, stream: socket.socket) -> None:
        self.stream = stream
        self.mappings: dict[int, mmap.mmap] = {}
        # Each array in a buffer refers to its owner, which therefore lives as long as any of them.
        self.owners: dict[int, weakref.ref[Buffer]] = {}
        self.poller = select.poll()
        self.poller.register(stream, select.POLLIN)
        self.request_time = time.monotonic()
        self.is_busy = False  # The newest request followed a reply almost at once.

    def receive_prefix(self) -> tuple[bytes, list[tuple[int, int, bytes]]]:
        """Returns the first bytes of a request, and its control messages."""
        start_time = time.monotonic()
        if self.is_busy:
            end_time = start_time + min(MAX_POLL_SHARE * (start_time - self.request_time),
                                        MAX_POLL_S)
            while not self.poller.poll(0) and time.monotonic() < end_time:
                pass
        prefix, controls, _, _ = self.stream.recvmsg(PREFIX.size, CONTROL_SIZE,
                                                     socket.MSG_CMSG_CLOEXEC)
        self.request_time = time.monotonic()
        self.is_busy = self.request_time - start_time < 4 * MAX_POLL_S
        return prefix, controls

    def receive_bytes(self, size: int) -> bytearray:
        buffer = bytearray(size)
        remainder = memoryview(buffer)
        while remainder:
            received_size = self.stream.recv_into(remainder, 0, socket.MSG_WAITALL)
            if received_size == 0:
                raise ConnectionClosedError()
            remainder = remainder[received_size:]
        return buffer

    def receive_request(self) -> tuple[dict[str, Any], bytearray]:
        prefix, controls = self.receive_prefix()
        if len(prefix) < PREFIX.size:
            prefix += self.receive_bytes(PREFIX.size - len(prefix))
        version, data_size, header_size = PREFIX.unpack(prefix)
        if version != VERSION:
            raise ValueError(f"the brain uses protocol version {version}, expected {VERSION}")
        body = self.receive_bytes(data_size + header_size)
        header, _ = JSON_DECODER.raw_decode(body[data_size:].decode())
        for _, _, control_data in controls:
            descriptor, = DESCRIPTOR.unpack(control_data)
            self.mappings[header["buffer_index"]] = mmap.mmap(descriptor, 0)
            os.close(descriptor)
        return header, body

    def open_buffer(self, buffer_index: int) -> Buffer:
        """The brain does not write the buffer again while a view of the result exists."""
        owner = np.frombuffer(self.mappings[buffer_index], np.uint8)
        self.owners[buffer_index] = weakref.ref(owner)
        return owner

    def send_message(self, header_text: str, data: bytes) -> None:
        header = header_text.encode()
        self.stream.sendall(PREFIX.pack(VERSION, len(data), len(header)) + data + header)

    def send_reply(self, header: dict[str, Any]) -> None:
        self.send_message(json.dumps(header), b"")

    def send_chunks(self, chunks: Sequence[EncodedChunk], refresh_duration_s: float = 0) -> None:
        descriptions = ",".join([chunk.description or "null" for chunk in chunks])
        faults = ",".join([json.dumps((index, chunk.has_raised, chunk.error))
                           for index, chunk in enumerate(chunks) if chunk.description is None])
        mask = sum([1 << index for index, owner in self.owners.items() if owner() is not None])
        self.send_message(f'{{"chunks":[{descriptions}],"faults":[{faults}],'
                          f'"refresh_duration_s":{refresh_duration_s},'
                          f'"retained_buffer_mask":{mask}}}',
                          b"".join([chunk.data for chunk in chunks]))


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


def decode_tensor(fields: list[Any], data: bytearray) -> Any:
    _, dtype, shape, start, size = fields
    return np.ndarray(shape, dtype, data, start) if dtype else bytes(data[start:start + size])


def decode_plan(fields: list[Any], data: bytearray, joint_count: int) -> Plan:
    step_ns, row_count, has_velocities, offset = fields
    arrays: NDArray[np.float32] = np.ndarray(
        (1 + has_velocities, row_count, joint_count), FLOAT32, data, offset)
    return Plan(arrays[0], step_ns / 1e9, arrays[1] if has_velocities else None)


def decode_context(fields: list[Any], data: bytearray, observation: Observation) -> None:
    (observation.sequence, time_ns, observation.scene_version, attempt, pick_state, is_calibration,
     state_offset, state_size, observation.cache_use) = fields
    observation.observation_time_s = time_ns / 1e9
    if state_size:
        observation.state = bytes(data[state_offset:state_offset + state_size])
    if is_calibration:
        observation.purpose = Purpose.CALIBRATION
    if observation.task:
        observation.task.attempt = attempt
        observation.task.pick_state = PickState(pick_state)


def decode_observation(fields: list[Any], plan_fields: list[Any] | None, data: bytearray,
                       shared_arrays: list[NDArray[Any]], joints: tuple[Joint, ...]) -> Observation:
    site_id, robot_id, delay_ns, horizon_ns, step_ns, row_count, offset, task, tensors = fields
    rows: NDArray[np.float32] = np.ndarray((2 + 2 * row_count, len(joints)), FLOAT32, data, offset)
    return Observation(
        site_id, robot_id, joints, rows[0], rows[1],
        {tensor[0]: shared_arrays[tensor[1]] if len(tensor) == 2 else decode_tensor(tensor, data)
         for tensor in tensors},
        Task(*task) if task else None, delay_ns / 1e9, horizon_ns / 1e9, step_ns / 1e9,
        rows[2:2 + row_count], rows[2 + row_count:],
        decode_plan(plan_fields, data, len(joints)) if plan_fields else None)
