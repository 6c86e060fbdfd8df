"""A recording's policy inputs, and the comparison of a policy's chunks with the recorded ones."""

import math
import socket
import struct
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy import Batch, Chunk, Joint, Observation, PolicyFunction, protocol
from fleetbrain.policy.attachments import convert_outputs
from fleetbrain.policy.caches import CacheStore, RefreshFunction
from fleetbrain.policy.chunk_encoding import ChunkEncoder
from fleetbrain.policy.worker import decode_joint
from fleetbrain.recording.mcap import RecordingError
from fleetbrain.recording.messages import FilePath, Message, read_messages

# InputFidelity in src/replay/input_replayer.h.
NO_INPUT, EXACT_INPUT = 0, 1
SIZE_PREFIX = struct.Struct("<I")


@dataclass(slots=True)
class Exchange:
    """What a brain gave its policy, and what the policy returned. `time_ns` is Unix time.

    Unless `is_exact`, the committed motion, previous plan, state or cache differs from the brain's.
    """

    sequence: int
    time_ns: int
    observation: Observation
    chunk: Chunk
    is_exact: bool
    model_version: str


@dataclass(slots=True)
class Comparison:
    """A replayed chunk, with its actions spliced as a brain does, or None for a refusal.

    `position_errors` has each joint's largest distance from the recorded chunk, over the time that
    both span. It is infinite for a refusal. `output_errors` has each output's largest difference in
    a sample's time or value, which is infinite if the numbers of samples differ.
    """

    exchange: Exchange
    chunk: Chunk | None
    position_errors: NDArray[np.float64]
    output_errors: dict[str, float]


@dataclass(slots=True)
class RecordedRequest:
    """The Protobuf messages of one request. The picture is its video's reference."""

    time_ns: int
    request: Any
    picture: Any
    chunk: Any = None


def pair_messages(messages: Iterator[Message]) -> Iterator[RecordedRequest]:
    """Yields each request in order, with the first copy of its chunk if it has one."""
    pending: dict[int, RecordedRequest] = {}
    picture = None

    def take_requests(now_ns: float) -> Iterator[RecordedRequest]:
        for sequence, entry in list(pending.items()):
            if entry.chunk is None and now_ns < entry.time_ns + entry.request.horizon_ns:
                return
            yield pending.pop(sequence)

    for topic, time_ns, body in messages:
        if topic == "/pictures":
            picture = body
        elif topic == "/requests":
            pending[body.sequence], picture = RecordedRequest(time_ns, body, picture), None
        elif body.sequence in pending and pending[body.sequence].chunk is None:
            pending[body.sequence].chunk = body
        yield from take_requests(time_ns)
    yield from take_requests(math.inf)


def decode_chunk(message: Any) -> Chunk:
    trajectory = message.trajectory
    positions, velocities = (np.array(values, np.float32).reshape(-1, trajectory.joint_count)
                             for values in (trajectory.positions, trajectory.velocities))
    outputs = {series.name.decode(): {offset_us / 1e6: value for offset_us, value
                                      in zip(series.offsets_us, series.values)}
               for series in message.outputs}
    return Chunk(positions, trajectory.step_ns / 1e9, velocities if len(velocities) else None,
                 outputs, message.policy_state.data)


def exchange_messages(connection: protocol.Connection, path: FilePath,
                      compute_chunks: PolicyFunction) -> Iterator[tuple[Exchange, Chunk | None]]:
    """Follows the protocol of src/replay/replay_server.h."""
    def send_message(message: Any) -> None:
        data = b"" if message is None else message.SerializeToString()
        connection.stream.sendall(SIZE_PREFIX.pack(len(data)) + data)

    messages = read_messages(path, ("/robot", "/pictures", "/requests", "/chunks"))
    robot = next(messages, None)
    if robot is None or robot.topic != "/robot":
        raise RecordingError("the recording does not start with the topic /robot")
    send_message(robot.body)
    joints = tuple(map(decode_joint, connection.receive_request()[0]["joints"]))
    encoder = ChunkEncoder(joints, accepts_attachments=True)
    for entry in pair_messages(messages):
        for message in (entry.picture, entry.request, entry.chunk):
            send_message(message)
        if (fidelity := connection.receive_bytes(1)[0]) == NO_INPUT:
            continue
        batch_request = protocol.BatchRequest(connection)
        [chunk] = compute_chunks(batch_request.decode_batch(range(1), joints))
        connection.send_chunks([encoder.convert_chunk(chunk)])
        [size] = SIZE_PREFIX.unpack(connection.receive_bytes(SIZE_PREFIX.size))
        reply = entry.chunk.FromString(bytes(connection.receive_bytes(size)))
        yield (Exchange(entry.chunk.sequence, entry.time_ns,
                        batch_request.decode_batch(range(1), joints)[0], decode_chunk(entry.chunk),
                        fidelity == EXACT_INPUT, entry.chunk.model_version.decode()),
               decode_chunk(reply) if reply.trajectory.positions else None)


def run_replay(path: FilePath, compute_chunks: PolicyFunction,
               program: FilePath) -> Iterator[tuple[Exchange, Chunk | None]]:
    stream, child_socket = socket.socketpair()
    with stream, child_socket, subprocess.Popen(
            [program, "recording", "serve-replay"], stdin=child_socket.fileno(),
            stdout=child_socket.fileno(), stderr=subprocess.PIPE, errors="replace") as process:
        child_socket.close()
        try:
            yield from exchange_messages(protocol.Connection(stream), path, compute_chunks)
        except (protocol.ConnectionClosedError, ConnectionError):
            # The policy can raise the second kind too, while the program waits for its chunk.
            stream.close()
            raise RecordingError(f"{program} cannot decode the recording: "
                                 + process.communicate()[1].strip())
        finally:
            process.kill()


def read_exchanges(path: FilePath, program: FilePath = "fleetbrain") -> Iterator[Exchange]:
    """Yields each chunk that a policy computed, with its input. Raises RecordingError.

    `program` is the fleetbrain executable, which rebuilds the inputs with the brain's own code.
    """
    return (exchange for exchange, _ in run_replay(path, lambda _: [None], program))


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
                  program: FilePath = "fleetbrain",
                  refresh_caches: RefreshFunction | None = None) -> Iterator[Comparison]:
    """Calls the functions of serve_policy for each result of read_exchanges, as a batch of one.

    Its exceptions propagate, and a chunk that a brain would refuse raises ValueError or TypeError.
    """
    caches = CacheStore({"has_refresh": refresh_caches is not None, "max_bytes": math.inf,
                         "idle_timeout_s": math.inf}, refresh_caches, None)

    def call_policy(batch: Batch) -> Sequence[Chunk | None]:
        caches.open_caches(batch)
        return compute_chunks(batch)

    for exchange, chunk in run_replay(path, call_policy, program):
        joints = exchange.observation.joints
        if chunk is None:
            yield Comparison(exchange, None, np.full(len(joints), math.inf), {})
            continue
        yield Comparison(exchange, chunk, compute_position_errors(exchange.chunk, chunk, joints),
                         compute_output_errors(exchange.chunk, chunk))
