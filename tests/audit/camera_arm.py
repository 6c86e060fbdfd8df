#!/usr/bin/python3
"""A suction arm with a video camera, on the Python SDK, that records its own ticks and grasps.

It appends JSON Lines to --record, without buffering, until it is killed. Times are nanoseconds of
history.read_time_ns. The SDK of release 0.4.0 sends JPEG, and has no outputs.
"""

import argparse
import json
import random
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from fleetbrain import robot as sdk

from history import Event, read_time_ns
from probe_robot import JOINTS
from tagged_frames import NO_TAG, compute_attempt_key, get_robot_key, render_frame

TICKS_PER_FRAME = 10
MAX_RUN_TICKS = 100
APPROACH_TICKS = 150
CARRY_TICKS = 80
FAILURE_FRACTION = 0.05
SCENE_CHANGES_PER_FRAME = 0.01
HAS_VIDEO = hasattr(sdk, "VideoOptions")


class CameraArm:
    def __init__(self, runtime: sdk.RobotRuntime, robot_key: int, record: BinaryIO) -> None:
        self._runtime = runtime
        self._robot_key = robot_key
        self._record = record
        self._state = np.array([0, 0, 0, 1, -2, 0.08]), np.zeros(len(JOINTS))
        self._capture_times_ns: list[int] = []
        self._scene = 0
        self._run: Event = {}
        self._attempt: Event = {}
        self._step_ticks = 0
        self._is_item_moved: bool | None = None
        self._write_event("boot", robot=robot_key, has_outputs=HAS_VIDEO)

    def publish_frame(self) -> None:
        frame_index = len(self._capture_times_ns)
        is_new_scene = random.random() < SCENE_CHANGES_PER_FRAME
        self._scene += is_new_scene
        capture_time_s = self._runtime.read_clock()
        # The recorded time is the later one, and that of a tick the earlier one. So a stall
        # between two clock readings cannot make a valid chunk look expired.
        self._capture_times_ns.append(read_time_ns())
        self._runtime.set_observation(
            {"camera": render_frame(self._robot_key, frame_index),
             "label": np.array([self._robot_key, frame_index, self._scene], np.int32)},
            {"camera": capture_time_s, "label": None})
        if is_new_scene:
            self._runtime.notify_scene_change()

    def run_tick(self) -> None:
        time_ns = read_time_ns()
        output = self._runtime.compute_command(*self._state)
        self._state = output.positions, output.velocities
        attempt = {"task_id": output.task.id,
                   "attempt": output.task.attempt} if output.task else {}
        if attempt != self._attempt:
            self._attempt, self._step_ticks, self._is_item_moved = attempt, 0, None
        self._record_tick(time_ns, {
            "epoch": output.epoch, "sequence": output.sequence, "scene": self._scene, **attempt,
            "attempt_key": compute_attempt_key(**attempt) if attempt else NO_TAG,
            "tags": {name: int(value) for name, value in getattr(output, "outputs", {}).items()}})
        self._step_ticks += bool(output.sequence)
        self._advance_pick(output.pick_state)

    def _advance_pick(self, state: sdk.PickState) -> None:
        if state == sdk.PickState.INTERRUPTED:
            self._runtime.settle_attempt(sdk.PickOutcome.UNKNOWN)
        elif self._is_item_moved is not None:
            if self._step_ticks >= CARRY_TICKS and self._runtime.report_outcome(
                    sdk.PickOutcome.PICKED if self._is_item_moved else sdk.PickOutcome.FAILED):
                self._write_event("outcome", **self._attempt, is_moved=self._is_item_moved)
        elif state == sdk.PickState.ASSIGNED and self._step_ticks >= APPROACH_TICKS:
            self._runtime.request_permit()
        elif state == sdk.PickState.PERMITTED and self._runtime.use_permit():
            self._step_ticks, self._is_item_moved = 0, random.random() > FAILURE_FRACTION
            self._write_event("grasp", **self._attempt, is_moved=self._is_item_moved)
        elif state == sdk.PickState.PERMIT_SPENT:
            self._runtime.report_outcome(sdk.PickOutcome.FAILED)

    def _record_tick(self, time_ns: int, content: Event) -> None:
        """Consecutive ticks with equal `content` make one `run` event."""
        run = self._run
        if run and (run["content"] != content or run["tick_count"] == MAX_RUN_TICKS):
            self._write_event("run", **run.pop("content"), **run)
            run.clear()
        if not run:
            # `time_ns` follows the first tick, and `last_time_ns` precedes the last.
            run.update(content=content, time_ns=read_time_ns(), tick_count=0,
                       **self._read_link_status())
            frame = content["tags"].get("frame", NO_TAG)
            if 0 <= frame < len(self._capture_times_ns):
                run["capture_time_ns"] = self._capture_times_ns[frame]
        run.update(last_time_ns=time_ns, tick_count=run["tick_count"] + 1)

    def _read_link_status(self) -> Event:
        if not HAS_VIDEO:
            return {}
        status = self._runtime.get_status()
        return {"encoding": status.image_encoding.name,
                "go_local_count": status.counters.go_local_count,
                "interface": "".join(interface.name for interface in status.interfaces
                                     if interface.state == sdk.InterfaceState.ACTIVE)}

    def _write_event(self, event_type: str, **fields: Any) -> None:
        event = {"type": event_type, "time_ns": read_time_ns(), **fields}
        self._record.write(json.dumps(event, separators=(",", ":")).encode() + b"\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--credentials", "--journal", "--record"):
        parser.add_argument(name, type=Path, required=True)
    for name in ("--site-id", "--robot-id"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--interfaces", nargs="*", default=[])
    arguments = parser.parse_args()
    options: dict[str, Any] = (
        {"video": sdk.VideoOptions(["camera"]), "interfaces": arguments.interfaces} if HAS_VIDEO
        else {"jpeg": sdk.JpegOptions(["camera"])})
    with arguments.record.open("ab", buffering=0) as record, sdk.RobotRuntime(
            JOINTS, arguments.credentials, arguments.journal, observation_bytes=4000,
            **options) as runtime:
        arm = CameraArm(runtime, get_robot_key(arguments.site_id, arguments.robot_id), record)
        timer = sdk.TickTimer(0.005)
        while True:
            arm.publish_frame()
            for _ in range(TICKS_PER_FRAME):
                timer.wait_for_next_tick()
                arm.run_tick()


if __name__ == "__main__":
    main()
