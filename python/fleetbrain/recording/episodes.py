"""Resamples the recording of a pick to the fixed rate of a training set."""

import json
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fleetbrain.recording.mcap import RecordingError
from fleetbrain.recording.messages import FilePath, read_messages, read_metadata
from fleetbrain.recording.replay import read_exchanges

Images = dict[str, NDArray[np.uint8]]  # By camera, each of shape (height, width, 3).


@dataclass(slots=True)
class Frame:
    """One step of an episode. `action` is the commanded position one step later.

    `images` are those of the newest answered request, which is `frame_age_s` old.
    """

    positions: NDArray[np.float32]
    action: NDArray[np.float32]
    images: Images
    frame_age_s: float
    is_fallback: bool


def select_images(tensors: dict[str, Any], camera_names: Collection[str] | None) -> Images:
    images = {}
    for name, tensor in tensors.items():
        if (isinstance(tensor, np.ndarray) and tensor.dtype == np.uint8 and tensor.ndim == 3
                and 3 in tensor.shape[::2] and (camera_names is None or name in camera_names)):
            images[name] = tensor if tensor.shape[2] == 3 else tensor.transpose(1, 2, 0)
    if missing_names := set(camera_names or ()) - set(images):
        raise RecordingError(f"a request has no RGB image named {min(missing_names)!r}")
    return images


class Episode:
    """A recording with the trigger "pick", from the task's assignment to its outcome."""

    def __init__(self, path: FilePath) -> None:
        self.path = path
        self.metadata = metadata = read_metadata(path)
        if metadata["trigger"] != "pick" or "outcome" not in metadata:
            raise RecordingError("the recording is not of a whole pick")
        self.prompt: str | None = None  # The text of that key in the task's payload.
        self.ticks = []
        event_times_ns = []
        for message in read_messages(path, ("/robot", "/picks", "/ticks", "/requests")):
            body = message.body
            if message.topic == "/robot":
                self.joint_names: list[str] = [joint.name.decode() for joint in body.joints]
            elif message.topic == "/ticks":
                if body.command_positions and np.isfinite(body.measured_positions).all():
                    self.ticks.append(message)
            elif message.topic == "/picks":
                if self.is_own_attempt(body):
                    event_times_ns.append(message.time_ns)
            elif self.prompt is None and self.is_own_attempt(body.task):
                payload = json.loads(body.task.payload or "null")
                if isinstance(payload, dict) and isinstance(payload.get("prompt"), str):
                    self.prompt = payload["prompt"]
        if len(event_times_ns) != 2:
            raise RecordingError("the recording lacks the start or the end of its attempt")
        self.start_time_ns, self.end_time_ns = event_times_ns
        # The recorder has dropped the ticks of a long gap, or the control loop has stalled.
        tick_times_ns = [tick.time_ns for tick in self.ticks
                         if self.start_time_ns < tick.time_ns < self.end_time_ns]
        self.max_tick_gap_s = np.diff(sorted(tick_times_ns + event_times_ns)).max() / 1e9
        self.was_taken_over = any(
            tick.body.is_taken_over for tick in self.ticks
            if self.start_time_ns <= tick.time_ns <= self.end_time_ns)

    def is_own_attempt(self, message: Any) -> bool:
        return bool(message.task_id == self.metadata["task_id"].encode()
                    and message.attempt == int(self.metadata["attempt"]))

    def read_frames(self, rate_hz: int, camera_names: Collection[str] | None = None,
                    program: FilePath = "fleetbrain") -> Iterator[Frame]:
        """Starts at the first answered request, if that is later than the assignment.

        Without `camera_names`, every RGB image is a camera.
        """
        exchanges = read_exchanges(self.path, program)
        exchange = next(exchanges, None)
        if exchange is None or not self.ticks:
            return
        next_exchange = next(exchanges, None)
        tick_times_ns = np.array([tick.time_ns for tick in self.ticks])

        def find_tick(time_ns: int) -> Any:
            index = int(np.searchsorted(tick_times_ns, time_ns, "right")) - 1
            return self.ticks[max(index, 0)].body

        step_ns = round(1e9 / rate_hz)
        for time_ns in range(max(self.start_time_ns, exchange.time_ns), self.end_time_ns, step_ns):
            while next_exchange is not None and next_exchange.time_ns <= time_ns:
                exchange, next_exchange = next_exchange, next(exchanges, None)
            tick = find_tick(time_ns)
            yield Frame(np.array(tick.measured_positions, np.float32),
                        np.array(find_tick(time_ns + step_ns).command_positions, np.float32),
                        select_images(exchange.observation.tensors, camera_names),
                        (time_ns - exchange.time_ns) / 1e9, tick.source == tick.SOURCE_FALLBACK)
