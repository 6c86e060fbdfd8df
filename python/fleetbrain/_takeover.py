"""An operator's control of one arm (docs/guides/stuck_arms.md). fleetbrain.client exports it."""

from __future__ import annotations

import base64
import time
import uuid
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Tensor:
    type: str  # "jpeg" for a compressed image, "bytes", or the name of a NumPy type.
    shape: tuple[int, ...]
    data: bytes


@dataclass(frozen=True)
class Observation:
    positions: Mapping[str, float]
    velocities: Mapping[str, float]
    tensors: Mapping[str, Tensor]
    task_id: str | None
    pick_state: str
    refusal: str | None  # Why the newest command did not run, or why `tensors` is empty.


def _parse_observation(values: Mapping[str, Any]) -> Observation:
    return Observation(
        {joint["name"]: joint["position"] for joint in values["joints"]},
        {joint["name"]: joint["velocity"] for joint in values["joints"]},
        {tensor["name"]: Tensor(tensor["type"], tuple(tensor["shape"]),
                                base64.b64decode(tensor["data"])) for tensor in values["tensors"]},
        values["task_id"], values["pick_state"], values["refusal"])


class Takeover:
    """Holds an arm until `release`, also after this process has ended.

    A call raises ApiError with status 409 once another operator holds the arm or has released it.
    """

    def __init__(self, post: Callable[[str, str | None, Mapping[str, Any]], Any], force: bool,
                 reason: str | None) -> None:
        self._post = post
        self._session = uuid.uuid4().hex
        self._sequence: str | None = None
        post("", reason, {"session": self._session, "force": force})

    def read_observation(self, *, timeout_s: float = 30) -> Observation:
        """Returns an observation that is newer than the last. Raises TimeoutError without one."""
        return self._run_step({}, timeout_s)

    def move_joints(self, positions: Mapping[str, float], *, speed: float | None = None,
                    outputs: Mapping[str, float] | None = None,
                    timeout_s: float = 30) -> Observation:
        """Moves toward `positions` until the last observation expires, and returns the next one.

        `speed` is a fraction of each joint's max_velocity, by default 0.25.
        """
        if self._sequence is None:
            raise ValueError("move_joints answers an observation; call read_observation first")
        return self._run_step({
            "positions": {name: float(value) for name, value in positions.items()}, "speed": speed,
            "outputs": {name: float(value) for name, value in (outputs or {}).items()}}, timeout_s)

    def release(self, *, reason: str | None = None) -> None:
        """Returns the arm to its policy."""
        self._post("/end", reason, {"session": self._session})

    def _run_step(self, command: Mapping[str, Any], timeout_s: float) -> Observation:
        deadline = time.monotonic() + timeout_s
        body = {"session": self._session, "sequence": self._sequence, **command}
        while (values := self._post("/step", None, body)["observation"]) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the robot sent no observation within timeout_s={timeout_s}")
        self._sequence = values["sequence"]
        return _parse_observation(values)
