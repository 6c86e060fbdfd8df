"""The main loop of a worker process."""

import contextlib
import copy
import logging
import math
import os
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Sized
from types import FrameType
from typing import Any

import numpy as np

from fleetbrain.policy import protocol
from fleetbrain.policy.caches import CacheStore, FreeFunction, RefreshFunction
from fleetbrain.policy.chunk_encoding import (
    ChunkEncoder, EncodedChunk, describe_error, encode_error)
from fleetbrain.policy.values import Batch, Chunk, Joint, Observation, Plan, Purpose, Task

PolicyFunction = Callable[[Batch], Sequence[Chunk | None]]

SOCKET_DESCRIPTOR = 3
MIN_LOG_INTERVAL_S = 5.0
# After this share of the horizon without a valid chunk, the example tells who is at fault.
MAX_FAILING_HORIZON_SHARE = 0.2
# A further call for a batch starts only if it should end within this share of the batch timeout.
MAX_RERUN_TIMEOUT_SHARE = 0.5
MAX_EXAMPLE_TIMEOUT_SHARE = 0.8
# After the example has succeeded, the same exception is blamed on inputs for this long.
EXAMPLE_RESULT_LIFETIME_S = 2.0

logger = logging.getLogger("fleetbrain.policy")


def decode_joint(fields: dict[str, Any]) -> Joint:
    if fields["type"] == "continuous" and fields["min_position"] == fields["max_position"] == 0:
        fields = {**fields, "min_position": -math.inf, "max_position": math.inf}
    return Joint(**fields)


class Worker:
    """Runs the policy function, and keeps one robot's bad input from failing the others."""

    def __init__(self, compute_chunks: PolicyFunction, example_tensors: Mapping[str, Any],
                 example_task: Task | None, settings: dict[str, Any],
                 caches: CacheStore | None) -> None:
        self.compute_chunks = compute_chunks
        self.caches = caches
        self.example_tensors = example_tensors
        self.example_task = example_task
        self.joints = tuple(decode_joint(joint) for joint in settings["joints"])
        self.encoder = ChunkEncoder(self.joints, settings.get("accepts_attachments", False))
        self.horizon_s: float = settings["horizon_s"]
        self.last_log_time = -math.inf
        self.last_success_time = -math.inf
        self.has_example_chunk = False
        self.example_chunks: list[EncodedChunk] = []  # Of the newest run of the example.
        self.batch_timeout_s: float = settings.get("batch_timeout_s", math.inf)
        self.batch_start_time = -math.inf
        self.success_duration_s = 0.0  # Of the last call that returned.
        self.failure_duration_s = 0.0  # Of this batch's last call that raised.
        self.has_run_example = False  # In this batch.
        self.is_example_overdue = False  # The last batch needed it, and had no time left.
        self.batch_error = ""  # This batch's last exception.
        self.checked_error = ""  # The last exception after which the example succeeded.
        self.checked_error_expiry_time = -math.inf

    def make_example(self, purpose: Purpose) -> Observation:
        """Returns a robot at rest in the middle of each joint's range."""
        middle = [(joint.min_position + joint.max_position) / 2
                  if math.isfinite(joint.min_position) else 0 for joint in self.joints]
        positions = np.array([middle] * 3, np.float32)
        velocities = np.zeros_like(positions)
        delay_s = self.horizon_s / 8
        return Observation(0, 0, self.joints, positions[0], velocities[0],
                           copy.deepcopy(dict(self.example_tensors)), copy.copy(self.example_task),
                           delay_s, self.horizon_s, delay_s / 2, positions, velocities,
                           Plan(positions.copy(), 3 * delay_s, velocities.copy()),
                           purpose=purpose)

    def call_policy(self, batch: Batch) -> list[Chunk | None]:
        batch_size = len(batch)  # The policy may modify the list.
        start_time = time.monotonic()
        if self.caches:
            self.caches.open_caches(batch)
        chunks = self.compute_chunks(batch)
        self.success_duration_s = time.monotonic() - start_time
        if not isinstance(chunks, (list, Sized)):
            raise TypeError(f"the policy returned {type(chunks).__name__}, "
                            "expected a list with one Chunk or None for each observation")
        if len(chunks) != batch_size:
            raise ValueError(
                f"the policy returned {len(chunks)} chunks for {batch_size} observations")
        return list(chunks)

    def encode_chunk(self, batch_index: int, chunk: Chunk | None) -> EncodedChunk:
        """Encodes a refusal in place of a chunk that a robot would reject."""
        try:
            if self.caches:
                self.caches.check_size(batch_index)
            return self.encoder.convert_chunk(chunk)
        except Exception as error:
            return encode_error(error, has_raised=False)

    def run_example(self, batch_size: int, purpose: Purpose = Purpose.CALIBRATION) -> None:
        """Raises an exception if the policy is broken, whatever the robots send."""
        chunks = self.call_policy(Batch(self.make_example(purpose) for _ in range(batch_size)))
        for index, chunk in enumerate(chunks):
            if self.caches:
                self.caches.check_size(index)
            self.example_chunks = [] if chunk is None else [self.encoder.convert_chunk(chunk)]
        if self.has_example_chunk and chunks[0] is None:
            raise ValueError("the policy returned None for the example, which it accepted before")
        self.has_example_chunk = chunks[0] is not None
        self.last_success_time = time.monotonic()

    def has_time_for_call(self, duration_s: float, timeout_share: float) -> bool:
        end_time = time.monotonic() + duration_s
        return end_time - self.batch_start_time <= self.batch_timeout_s * timeout_share

    def check_example(self) -> None:
        """Runs the example at most once for each batch."""
        is_checked = (self.batch_error == self.checked_error
                      and time.monotonic() < self.checked_error_expiry_time)
        self.is_example_overdue = False
        if self.has_run_example or is_checked:
            return
        # An example that fails ends the worker, so only the time of a success must fit.
        self.is_example_overdue = not self.has_time_for_call(self.success_duration_s,
                                                             MAX_EXAMPLE_TIMEOUT_SHARE)
        if not self.is_example_overdue:
            self.has_run_example = True
            self.run_example(1)
            if self.batch_error:
                self.checked_error = self.batch_error
                self.checked_error_expiry_time = time.monotonic() + EXAMPLE_RESULT_LIFETIME_S

    def run_batch(self, request: protocol.BatchRequest) -> list[EncodedChunk]:
        """Refuses only the robots whose inputs fail. Raises if the policy itself is broken."""
        if request.size == 0:
            self.run_example(1)
            return []
        self.batch_start_time = time.monotonic()
        self.failure_duration_s = 0.0
        self.has_run_example = False
        if self.is_example_overdue:
            self.check_example()
        self.batch_error = ""
        chunks = self.bisect_batch(request, range(request.size))
        if any(chunk.description for chunk in chunks):
            self.last_success_time = time.monotonic()
        elif time.monotonic() - self.last_success_time > self.horizon_s * MAX_FAILING_HORIZON_SHARE:
            self.check_example()
        return chunks

    def bisect_batch(self, request: protocol.BatchRequest,
                     indices: range) -> list[EncodedChunk]:
        """Halves a batch that raises, until the robots that cause the exception are found.

        A part for which no time remains is refused whole, and the brain's trials separate it.
        """
        batch = request.decode_batch(indices, self.joints)
        observations = list(batch)
        start_time = time.monotonic()
        try:
            return [self.encode_chunk(*entry) for entry in enumerate(self.call_policy(batch))]
        except Exception as error:
            self.failure_duration_s = time.monotonic() - start_time
            self.log_failure(observations)
            if self.caches:
                self.caches.discard_caches()
            refusal = encode_error(error, has_raised=True)
        self.batch_error = refusal.error
        if len(indices) == 1:
            self.check_example()
            return [refusal]
        middle = len(indices) // 2
        chunks = []
        for part in (indices[:middle], indices[middle:]):
            if self.has_time_for_call(max(self.success_duration_s, self.failure_duration_s),
                                      MAX_RERUN_TIMEOUT_SHARE):
                chunks += self.bisect_batch(request, part)
            else:
                self.check_example()
                chunks += [refusal] * len(part)
        return chunks

    def log_failure(self, observations: list[Observation]) -> None:
        if time.monotonic() - self.last_log_time >= MIN_LOG_INTERVAL_S:
            self.last_log_time = time.monotonic()
            logger.exception("the policy failed for a batch of (site_id, robot_id) %s",
                             [(entry.site_id, entry.robot_id) for entry in observations])


def select_warm_up_sizes(batch_sizes: Iterable[int] | None, max_batch: int) -> list[int]:
    sizes = list(range(1, max_batch + 1) if batch_sizes is None else batch_sizes)
    if min(sizes, default=0) < 1:
        raise ValueError(f"warm_up_batch_sizes={sizes}, expected one or more positive sizes")
    return sorted({min(size, max_batch) for size in sizes})


def open_connection() -> socket.socket:
    if "FLEETBRAIN_WORKER_INDEX" not in os.environ:
        sys.exit("This program is started by `fleetbrain brain`: name it in policy.python.command.")
    # A launcher may have closed the descriptor, and its number may since have been reused.
    with contextlib.suppress(OSError):
        inode = str(os.fstat(SOCKET_DESCRIPTOR).st_ino)
        if inode == os.environ.get("FLEETBRAIN_WORKER_SOCKET_INODE", inode):
            os.set_inheritable(SOCKET_DESCRIPTOR, False)
            return socket.socket(fileno=SOCKET_DESCRIPTOR)
    connection = socket.socket(socket.AF_UNIX)
    connection.connect("\0" + os.environ["FLEETBRAIN_WORKER_ADDRESS"])
    return connection


@contextlib.contextmanager
def report_termination(connection: protocol.Connection) -> Iterator[None]:
    """Tells the brain that an exit by the program's SIGTERM handler is not due to an input."""
    handler: Any = signal.getsignal(signal.SIGTERM)
    if not callable(handler) or threading.current_thread() is not threading.main_thread():
        yield
        return
    has_signal = False

    def handle_signal(signal_number: int, frame: FrameType | None) -> None:
        nonlocal has_signal
        has_signal = True
        handler(signal_number, frame)

    signal.signal(signal.SIGTERM, handle_signal)
    try:
        yield
    except SystemExit:
        if not has_signal:
            raise
        # The brain reads the reply if a batch is running, and otherwise the exit status.
        with contextlib.suppress(OSError):
            connection.send_reply({"error": "received SIGTERM"})
        sys.exit(128 + signal.SIGTERM)


def serve_policy(compute_chunks: PolicyFunction, example_tensors: Mapping[str, Any] | None = None,
                 example_task: Task | None = None,
                 warm_up_batch_sizes: Iterable[int] | None = None,
                 refresh_caches: RefreshFunction | None = None,
                 free_cache: FreeFunction | None = None) -> None:
    """Serves batches until the brain exits.

    `compute_chunks` returns one Chunk for each observation, or None to refuse that robot. Before
    the worker reports ready, it is called with observations that hold `example_tensors` and
    `example_task`, at every batch size: a framework may compile the model for each. A function
    that pads its batches can name fewer sizes in `warm_up_batch_sizes`. If it raises an exception,
    it is called again with parts of the batch. Each call gets arrays of its own, which it may
    modify and keep.

    With [policy.cache], `refresh_caches` is the slow stage: before `compute_chunks`, it gets the
    observations whose cache is new or due. `free_cache` gets each cache that is no longer used.
    """
    connection = protocol.Connection(open_connection())
    with connection.stream, report_termination(connection):
        try:
            settings, _ = connection.receive_request()
            if "cache" not in settings and (refresh_caches or free_cache):
                raise ValueError("refresh_caches and free_cache need the table [policy.cache]")
            caches = (CacheStore(settings["cache"], refresh_caches, free_cache)
                      if "cache" in settings else None)
            worker = Worker(compute_chunks, example_tensors or {}, example_task, settings, caches)
            for size in select_warm_up_sizes(warm_up_batch_sizes, settings["max_batch"]):
                worker.run_example(size, Purpose.WARM_UP)
                if settings.get("accepts_progress"):
                    connection.send_reply({"type": "progress"})
            connection.send_chunks(worker.example_chunks if settings.get("accepts_example") else [])
            while True:
                request = protocol.BatchRequest(connection)
                chunks = worker.run_batch(request)
                connection.send_chunks(chunks, caches.refresh_duration_s if caches else 0)
                # They are freed while the brain chooses the next batch.
                del request, chunks
        except protocol.ConnectionClosedError:
            return
        except Exception as error:
            # A rollout's stop reason keeps only the start of this text.
            connection.send_reply(
                {"error": f"{describe_error(error)}\n{traceback.format_exc(limit=-3)}"})
            raise
