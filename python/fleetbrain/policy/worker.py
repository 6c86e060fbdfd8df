"""The main loop of a worker process."""

import ctypes
import logging
import math
import os
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable, Mapping, Sequence, Sized
from typing import Any

import numpy as np

from fleetbrain.policy import protocol
from fleetbrain.policy.values import Chunk, Joint, Observation, Task

PolicyFunction = Callable[[list[Observation]], Sequence[Chunk | None]]

SOCKET_DESCRIPTOR = 3
PR_SET_PDEATHSIG = 1
MIN_LOG_INTERVAL_S = 5.0
# Warm-up runs every batch size up to this one, then doubles the size.
MAX_CONSECUTIVE_WARM_UP_SIZE = 16

logger = logging.getLogger("fleetbrain.policy")


def decode_joint(fields: dict[str, Any]) -> Joint:
    if fields["type"] == "continuous" and fields["min_position"] == fields["max_position"] == 0:
        fields = {**fields, "min_position": -math.inf, "max_position": math.inf}
    return Joint(**fields)


class Worker:
    """Runs the policy function, and keeps one robot's bad input from failing the others."""

    def __init__(self, compute_chunks: PolicyFunction, example_tensors: Mapping[str, Any],
                 example_task: Task | None, settings: dict[str, Any]) -> None:
        self.compute_chunks = compute_chunks
        self.example_tensors = example_tensors
        self.example_task = example_task
        self.joints = tuple(decode_joint(joint) for joint in settings["joints"])
        self.max_batch: int = settings["max_batch"]
        self.horizon_s: float = settings["horizon_s"]
        self.last_log_time = -math.inf

    def make_example(self) -> Observation:
        """Returns a robot at rest in the middle of each joint's range."""
        middle = [(joint.min_position + joint.max_position) / 2
                  if math.isfinite(joint.min_position) else 0 for joint in self.joints]
        positions = np.array([middle] * 3, np.float32)
        velocities = np.zeros_like(positions)
        delay_s = self.horizon_s / 8
        return Observation(0, 0, self.joints, positions[0], velocities[0],
                           dict(self.example_tensors), self.example_task, delay_s, self.horizon_s,
                           delay_s / 2, positions, velocities)

    def run_policy(self, observations: list[Observation]) -> list[protocol.EncodedChunk]:
        chunks = self.compute_chunks(list(observations))
        if not isinstance(chunks, Sized):
            raise TypeError(f"the policy returned {type(chunks).__name__}, "
                            "expected a list with one Chunk or None for each observation")
        if len(chunks) != len(observations):
            raise ValueError(
                f"the policy returned {len(chunks)} chunks for {len(observations)} observations")
        return [protocol.encode_chunk(chunk, len(self.joints)) for chunk in chunks]

    def warm_up(self) -> None:
        """A framework that compiles for each batch size does so before the first robot waits."""
        size = 0
        while size < self.max_batch:
            size = min(size + 1 if size < MAX_CONSECUTIVE_WARM_UP_SIZE else 2 * size,
                       self.max_batch)
            self.run_policy([self.make_example() for _ in range(size)])

    def run_batch(self, observations: list[Observation]) -> list[protocol.EncodedChunk]:
        """Halves a failing batch until the failing robots are found, and refuses only those."""
        try:
            return self.run_policy(observations)
        except Exception:
            self.log_failure(observations)
        if len(observations) > 1:
            middle = len(observations) // 2
            return self.run_batch(observations[:middle]) + self.run_batch(observations[middle:])
        self.run_policy([self.make_example()])  # Raises if the policy itself is broken.
        return [protocol.encode_chunk(None, len(self.joints))]

    def log_failure(self, observations: list[Observation]) -> None:
        if time.monotonic() - self.last_log_time >= MIN_LOG_INTERVAL_S:
            self.last_log_time = time.monotonic()
            logger.exception("the policy failed for a batch of (site_id, robot_id) %s",
                             [(entry.site_id, entry.robot_id) for entry in observations])


def open_connection() -> socket.socket:
    if "FLEETBRAIN_WORKER_INDEX" not in os.environ:
        sys.exit("This program is started by `fleetbrain brain`: name it in policy.python.command.")
    # A policy that hangs would not notice that the brain has closed the socket.
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    connection = socket.socket(fileno=SOCKET_DESCRIPTOR)
    connection.set_inheritable(False)
    return connection


def serve_policy(compute_chunks: PolicyFunction, example_tensors: Mapping[str, Any] | None = None,
                 example_task: Task | None = None) -> None:
    """Serves batches until the brain exits.

    `compute_chunks` returns one Chunk for each observation, or None to refuse that robot. Before
    the worker reports ready, it is called with observations that hold `example_tensors` and
    `example_task`. If it raises an exception, it is called again with parts of the batch.
    """
    with open_connection() as connection:
        try:
            settings, _ = protocol.receive_request(connection)
            worker = Worker(compute_chunks, example_tensors or {}, example_task, settings)
            worker.warm_up()
            protocol.send_chunks(connection, [])
            while True:
                header, data = protocol.receive_request(connection)
                observations = [protocol.decode_observation(fields, data, worker.joints)
                                for fields in header["observations"]]
                protocol.send_chunks(connection, worker.run_batch(observations))
        except protocol.ConnectionClosedError:
            return
        except Exception:
            protocol.send_reply(connection, {"error": traceback.format_exc(limit=-3)})
            raise
