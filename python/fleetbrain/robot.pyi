"""Connects a Python control loop to a fleetbrain cluster. See docs/guides/robot_integration.md."""

from collections.abc import Callable, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import Any, ClassVar, Final, TypeAlias, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

_JointArray: TypeAlias = NDArray[np.float64]
_Fallback: TypeAlias = Callable[[_JointArray, _JointArray], tuple[ArrayLike, ArrayLike]]


class _Enumeration:
    """Compare members with ==, because they are not singletons."""
    name: Final[str]
    value: Final[int]


class JointType(_Enumeration):
    REVOLUTE: ClassVar["JointType"]
    PRISMATIC: ClassVar["JointType"]
    GRIPPER: ClassVar["JointType"]
    CONTINUOUS: ClassVar["JointType"]


class GripSensorType(_Enumeration):
    UNDECLARED: ClassVar["GripSensorType"]
    NONE: ClassVar["GripSensorType"]
    WIDTH: ClassVar["GripSensorType"]
    HOLDING_SIGNAL: ClassVar["GripSensorType"]


class StopCause(_Enumeration):
    NONE: ClassVar["StopCause"]
    INVALID_MEASUREMENT: ClassVar["StopCause"]
    FOLLOWING_ERROR: ClassVar["StopCause"]
    LOOP_STALL: ClassVar["StopCause"]


class CommandSource(_Enumeration):
    CHUNK: ClassVar["CommandSource"]
    FALLBACK: ClassVar["CommandSource"]


class PickState(_Enumeration):
    IDLE: ClassVar["PickState"]
    ASSIGNED: ClassVar["PickState"]
    PERMIT_REQUESTED: ClassVar["PickState"]
    PERMITTED: ClassVar["PickState"]
    GRASPING: ClassVar["PickState"]
    PERMIT_SPENT: ClassVar["PickState"]
    INTERRUPTED: ClassVar["PickState"]


class PickOutcome(_Enumeration):
    PICKED: ClassVar["PickOutcome"]
    FAILED: ClassVar["PickOutcome"]
    UNKNOWN: ClassVar["PickOutcome"]


class Activity(_Enumeration):
    IDLE: ClassVar["Activity"]
    ACTIVE: ClassVar["Activity"]


class ActivityMode(_Enumeration):
    AUTOMATIC: ClassVar["ActivityMode"]
    FORCE_IDLE: ClassVar["ActivityMode"]
    FORCE_ACTIVE: ClassVar["ActivityMode"]


class ImageEncoding(_Enumeration):
    RAW: ClassVar["ImageEncoding"]
    JPEG: ClassVar["ImageEncoding"]
    KEY_FRAME: ClassVar["ImageEncoding"]
    INTER_FRAME: ClassVar["ImageEncoding"]


class SessionState(_Enumeration):
    BOOTING: ClassVar["SessionState"]
    STARTING: ClassVar["SessionState"]
    CLOUD: ClassVar["SessionState"]
    NO_REPLY: ClassVar["SessionState"]
    REFUSED: ClassVar["SessionState"]
    FENCED: ClassVar["SessionState"]
    TAKEN_OVER: ClassVar["SessionState"]


class GripSensor:
    """How the runtime can tell that a gripper is empty. See docs/guides/picks.md.

    `resolution` is the largest error of the measured width, in metres. `latency_s` is the longest
    time from a command to the measurement or signal of its effect, including polling.
    """
    type: Final[GripSensorType]
    resolution: Final[float]
    latency_s: Final[float]

    def __init__(self, type: GripSensorType, *, resolution: float = 0,
                 latency_s: float = 0) -> None: ...


class Joint:
    """Positions are in radians for REVOLUTE and CONTINUOUS, and in metres otherwise."""
    name: Final[str]
    type: Final[JointType]
    min_position: Final[float]
    max_position: Final[float]
    max_velocity: Final[float]
    max_acceleration: Final[float]
    max_jerk: Final[float | None]
    max_following_error: Final[float | None]
    grip_sensor: Final[GripSensor]

    @overload
    def __init__(self, name: str, type: JointType, min_position: float | None,
                 max_position: float | None, max_velocity: float, max_acceleration: float, *,
                 max_jerk: float | None = None, max_following_error: float | None = None,
                 grip_sensor: GripSensor | None = None) -> None: ...

    @overload
    def __init__(self, name: str, type: JointType, *, max_velocity: float, max_acceleration: float,
                 max_jerk: float | None = None, max_following_error: float | None = None) -> None:
        """Only a CONTINUOUS joint can omit its range."""


class Task:
    """`payload` is the JSON text of the warehouse system's value."""
    id: Final[str]
    attempt: Final[int]
    payload: Final[str]


class TickOutput:
    """`epoch` and `sequence` are 0 for the fallback."""
    positions: Final[_JointArray]
    velocities: Final[_JointArray]
    source: Final[CommandSource]
    epoch: Final[int]
    sequence: Final[int]
    pick_state: Final[PickState]
    task: Final[Task | None]
    stop_cause: Final[StopCause]
    # Of the running chunk. Empty if an attempt has begun or ended since its request.
    outputs: Final[dict[str, float]]


class NetworkInterface:
    """One way to the brains; see docs/guides/second_radio.md. A name alone stands for an unmetered
    one."""

    def __init__(self, name: str, *, is_metered: bool = False,
                 budget_bytes_per_day: int | None = None) -> None: ...

    name: Final[str]
    is_metered: Final[bool]
    budget_bytes_per_day: Final[int | None]


class InterfaceState(_Enumeration):
    ACTIVE: ClassVar["InterfaceState"]
    READY: ClassVar["InterfaceState"]
    SILENT: ClassVar["InterfaceState"]
    EXHAUSTED: ClassVar["InterfaceState"]


class InterfaceStatus:
    name: Final[str]
    state: Final[InterfaceState]
    round_trip_s: Final[float]
    byte_count: Final[int]
    remaining_budget_bytes: Final[int | None]
    error: Final[str]


class Counters:
    request_count: Final[int]
    accepted_chunk_count: Final[int]
    late_chunk_count: Final[int]
    fenced_chunk_count: Final[int]
    dropped_chunk_count: Final[int]
    invalid_chunk_count: Final[int]
    go_local_count: Final[int]
    owner_change_count: Final[int]
    interface_change_count: Final[int]
    rejected_packet_count: Final[int]
    saved_outcome_count: Final[int]
    invalid_measurement_count: Final[int]
    following_error_count: Final[int]
    loop_stall_count: Final[int]


class RecordingStatus:
    """`newest_path` is of a complete file. `error` is empty once a later file is complete."""
    written_file_count: Final[int]
    failed_file_count: Final[int]
    deleted_file_count: Final[int]
    dropped_message_count: Final[int]
    newest_path: Final[Path | None]
    error: Final[str]


class Status:
    """`refusal` says why the arm has stopped, a request got no chunk, or the journal has failed."""
    state: Final[SessionState]
    refusal: Final[str]
    boot_count: Final[int]
    epoch: Final[int]
    owner_id: Final[int]
    standby_epoch: Final[int]
    standby_id: Final[int]
    delay_s: Final[float]
    period_s: Final[float]
    observation_budget_bytes: Final[int]
    observation_bytes: Final[int]
    jpeg_quality: Final[int]
    image_encoding: Final[ImageEncoding]
    tick_count: Final[int]
    fallback_tick_count: Final[int]
    unsaved_outcome_count: Final[int]
    activity: Final[Activity]
    has_journal_failed: Final[bool]
    counters: Final[Counters]
    interfaces: Final[list[InterfaceStatus]]
    recording: Final[RecordingStatus]


class JpegOptions:
    """Allows the runtime to compress the named uint8 images; the model receives arrays."""

    def __init__(self, tensor_names: Sequence[str], *, min_quality: int = 50,
                 max_quality: int = 90) -> None: ...


class VideoOptions:
    """The same as video, which has about the error of that JPEG quality with fewer bytes."""

    def __init__(self, tensor_names: Sequence[str], *, min_quality: int = 50,
                 max_quality: int = 90) -> None: ...


class RecordingOptions:
    """Writes ticks, requests and chunks to MCAP files in `directory`. See
    docs/guides/recording.md."""

    def __init__(self, directory: str | PathLike[str], *, duration_s: float = 10,
                 records_picks: bool = False, max_buffer_bytes: int = ...,
                 max_directory_bytes: int = ..., min_free_bytes: int = ...) -> None: ...


class RobotRuntime:
    """The methods have the contracts of their namesakes in <fleetbrain/robot.h>."""

    def __init__(self, joints: Sequence[Joint], credentials_path: str | PathLike[str],
                 journal_path: str | PathLike[str], *, tick_period_s: float = 0.005,
                 rate_hz: float = 10, horizon_s: float = 0.8, access_point: str = "",
                 fallback: _Fallback | None = None, min_approach_opening: float = 0.5,
                 dscp: int = 0, observation_bytes: int = 0,
                 min_observation_bytes: int | None = None, jpeg: JpegOptions | None = None,
                 video: VideoOptions | None = None, recording: RecordingOptions | None = None,
                 labels: Sequence[str] = (), grippers_share_item: bool = False,
                 interfaces: Sequence[NetworkInterface | str] = ()) -> None:
        """Raises ValueError for an invalid option or file.

        `fallback` maps measured positions and velocities to target ones, on each tick without a
        chunk. If it raises an Exception, the arm brakes and sys.unraisablehook is called; for
        another BaseException, such as SystemExit, compute_command raises it. While it runs, other
        threads wait in close and in the tick thread's methods, and raise RuntimeError after 1 s.

        The link sets Status.observation_budget_bytes between `min_observation_bytes` and
        `observation_bytes`. Fit the tensors to it, or let either `jpeg` or `video` do so.
        """

    def compute_command(self, positions: ArrayLike, velocities: ArrayLike,
                        tick_time_s: float | None = None) -> TickOutput:
        """Reads the clock, and returns the command for this tick.

        `tick_time_s` is when this cycle was due, on any clock. It paces the motion, not expiry.
        Raises ValueError until it has been given a finite position of every joint.
        """

    def set_observation(self, tensors: dict[str, NDArray[Any] | bytes],
                        capture_times_s: Mapping[str, float | None] = ...) -> None:
        """Copies the sensor data that requests carry from now on: at most 32 MiB of images that
        `jpeg` or `video` names, and 1 MiB of other tensors.

        Images age from this call, as do other tensors once they have had ten values in quick
        succession. Floats that have had noise from their start also age while they repeat and the
        arm moves. The rest stay valid. `capture_times_s` overrides that
        by name: with a time of read_clock(), or with None for a tensor that stays valid. After
        three different frames in quick succession, the same object with the same data keeps its
        time.

        An invalid tensor raises an exception, unless valid observations have had all of these
        names. Then, as for an invalid capture time, the arm brakes and `refusal` gives the cause.
        """

    @staticmethod
    def read_clock() -> float:
        """Returns the robot's clock, CLOCK_BOOTTIME, in seconds."""

    def set_holding_signal(self, joint_index: int, is_holding: bool) -> None:
        """Raises ValueError unless the joint's grip_sensor has the type HOLDING_SIGNAL."""

    def reset_motion(self) -> None: ...
    def request_permit(self) -> bool: ...
    def use_permit(self) -> bool: ...

    def report_outcome(self, outcome: PickOutcome, *, reason: str = "",
                       result: object = None) -> bool:
        """Raises ValueError if `reason` exceeds 64 bytes, or `result` 256 bytes of JSON."""

    def settle_attempt(self, outcome: PickOutcome, *, reason: str = "",
                       result: object = None) -> bool:
        """Has the limits of report_outcome."""

    def notify_scene_change(self) -> None: ...
    def set_accepting_tasks(self, is_accepting: bool) -> None: ...
    def set_activity_mode(self, mode: ActivityMode) -> None: ...
    def save_recording(self) -> bool: ...
    def get_status(self) -> Status: ...

    def close(self) -> None:
        """Waits until every reported outcome is in the journal, and stops the runtime.

        Raises OSError if an outcome that the ledger has not confirmed cannot be written.
        """

    def __enter__(self) -> "RobotRuntime": ...
    def __exit__(self, *exception_info: object) -> None: ...


class TickTimer:
    """Paces a loop by absolute deadlines, and skips the ticks that it misses."""
    skipped_tick_count: Final[int]

    def __init__(self, period_s: float) -> None: ...
    def wait_for_next_tick(self) -> None: ...
