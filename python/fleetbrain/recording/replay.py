"""A recording's policy inputs, and the comparison of a policy's chunks with the recorded ones."""

import math
import socket
import struct
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy import Chunk, Joint, Observation, PolicyFunction, protocol
from fleetbrain.policy.attachments import convert_outputs
from fleetbrain.policy.worker import call_policy, decode_joint
from fleetbrain.recording.mcap import RecordingError
from fleetbrain.recording.messages import FilePath, Message, read_messages

# InputFidelity in src/brain/input_replayer.h.
NO_INPUT, EXACT_INPUT = 0, 1


@dataclass(slots=True)
class Exchange:
    """What a brain gave its policy, and what the policy returned. `time_ns` is Unix time.

    Unless `is_exact`, the committed motion, previous plan or state differs from the brain's, or
    the arm's speed scale changed along the chunk.
    """

    sequence: int
    time_ns: int
    observation: Observation
    chunk: Chunk
    is_exact: bool
    model_version: str


@dataclass(slots=True)
class Comparison:
    """A replayed chunk, or None for a refusal.

    `position_errors` has each joint's largest distance from the recorded chunk, over the time that
    both span. It is infinite for a refusal. `output_errors` has each output's largest difference in
    a sample's time or value, which is infinite if the numbers of samples differ.
    """

    exchange: Exchange
    chunk: Chunk | None
    position_errors: NDArray[np.float64]
    output_errors: dict[str, float]


def pair_messages(messages: Iterator[Message]) -> Iterator[tuple[Message, Any]]:
    """Yields each answered request with the first copy of its chunk, in the requests' order."""
    requests: dict[int, Message] = {}
    chunks: dict[int, Any] = {}

    def take_pairs(now_ns: float) -> Iterator[tuple[Message, Any]]:
        for sequence, request in list(requests.items()):
            if sequence in chunks:
                yield request, chunks.pop(sequence)
            elif now_ns < request.time_ns + request.body.horizon_ns:
                return
            del requests[sequence]

    for message in messages:
        if message.topic == "/requests":
            requests[message.body.sequence] = message
        elif message.body.sequence in requests:
            chunks.setdefault(message.body.sequence, message.body)
        yield from take_pairs(message.time_ns)
    yield from take_pairs(math.inf)


def decode_chunk(message: Any) -> Chunk:
    """Returns the chunk in the policy's time, which undoes the arm's speed scale."""
    trajectory = message.trajectory
    scale = message.input_summary.time_scale or 1
    positions, velocities = (np.array(values, np.float32).reshape(-1, trajectory.joint_count)
                             for values in (trajectory.positions, trajectory.velocities))
    outputs = {series.name.decode(): {offset_us * scale / 1e6: value for offset_us, value
                                      in zip(series.offsets_us, series.values)}
               for series in message.outputs}
    return Chunk(positions, trajectory.step_ns * scale / 1e9,
                 velocities / scale if len(velocities) else None, outputs,
                 message.policy_state.data)


def decode_exchanges(connection: socket.socket, path: FilePath) -> Iterator[Exchange]:
    """`connection` leads to src/cli/decode_requests_command.cpp."""
    def send_message(message: Any) -> None:
        data = message.SerializeToString()
        connection.sendall(struct.pack("<I", len(data)) + data)

    messages = read_messages(path, ("/robot", "/requests", "/chunks"))
    robot = next(messages, None)
    if robot is None or robot.topic != "/robot":
        raise RecordingError("the recording does not start with the topic /robot")
    send_message(robot.body)
    joints = tuple(map(decode_joint, protocol.receive_request(connection)[0]["joints"]))
    for request, chunk in pair_messages(messages):
        send_message(request.body)
        send_message(chunk)
        fidelity = int(protocol.receive_bytes(connection, 1)[0])
        if fidelity != NO_INPUT:
            header, data = protocol.receive_request(connection)
            [fields] = protocol.list_requests(header)
            version = (chunk if chunk.HasField("model_version") else request.body).model_version
            yield Exchange(chunk.sequence, request.time_ns,
                           protocol.decode_observation(fields, data, joints), decode_chunk(chunk),
                           fidelity == EXACT_INPUT, version.decode() or "default")


def read_exchanges(path: FilePath, program: FilePath = "fleetbrain") -> Iterator[Exchange]:
    """Yields each chunk that a policy computed, with its input. Raises RecordingError.

    `program` is the fleetbrain executable, which rebuilds the inputs with the brain's own code.
    """
    connection, child_socket = socket.socketpair()
    with connection, child_socket, subprocess.Popen(
            [program, "decode-requests"], stdin=child_socket.fileno(),
            stdout=child_socket.fileno(), stderr=subprocess.PIPE, errors="replace") as process:
        child_socket.close()
        try:
            yield from decode_exchanges(connection, path)
        except (protocol.ConnectionClosedError, ConnectionError):
            raise RecordingError(f"{program} cannot decode the recording: "
                                 + process.communicate()[1].strip()) from None
        finally:
            process.kill()


def compute_position_errors(first: Chunk, second: Chunk,
                            joints: tuple[Joint, ...]) -> NDArray[np.float64]:
    """Compares the coarser chunk's waypoints to the other's linear interpolant."""
    fine, coarse = sorted((first, second), key=lambda chunk: chunk.step_s)
    fine_rows, coarse_rows = (np.asarray(chunk.positions, np.float32) for chunk in (fine, coarse))
    # The wire format has whole nanoseconds.
    fine_times = np.arange(len(fine_rows)) * round(fine.step_s * 1e9)
    times = np.arange(len(coarse_rows)) * round(coarse.step_s * 1e9)
    times = times[times <= fine_times[-1]]
    errors = np.zeros(len(joints))
    for index, joint in enumerate(joints):
        differences = (np.interp(times, fine_times, fine_rows[:, index])
                       - coarse_rows[:len(times), index])
        if joint.type == "continuous":
            differences -= math.tau * np.round(differences / math.tau)
        errors[index] = np.abs(differences).max()
    return errors


def compute_output_errors(first: Chunk, second: Chunk) -> dict[str, float]:
    first_outputs, second_outputs = convert_outputs(first), convert_outputs(second)
    errors = dict.fromkeys(first_outputs | second_outputs, math.inf)
    for name, samples in first_outputs.items():
        if len(samples) == len(second_outputs.get(name, ())):
            errors[name] = float(np.abs(np.subtract(samples, second_outputs[name])).max())
    return errors


def replay_policy(path: FilePath, compute_chunks: PolicyFunction,
                  program: FilePath = "fleetbrain") -> Iterator[Comparison]:
    """Calls a function of serve_policy for each result of read_exchanges, as a batch of one.

    Its exceptions propagate, and a chunk that a brain would refuse raises ValueError or TypeError.
    """
    for exchange in read_exchanges(path, program):
        joints = exchange.observation.joints
        [chunk] = call_policy(compute_chunks, [exchange.observation])
        if chunk is None:
            yield Comparison(exchange, None, np.full(len(joints), math.inf), {})
            continue
        protocol.convert_chunk(chunk, len(joints))
        yield Comparison(exchange, chunk, compute_position_errors(exchange.chunk, chunk, joints),
                         compute_output_errors(exchange.chunk, chunk))
