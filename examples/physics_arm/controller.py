"""The integrator's program: a 5 ms control loop between the arm's drives and fleetbrain.robot."""

import json
import math
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

from arm_model import CAMERA_NAMES, ITEM_COLORS, ITEM_WIDTH, JOINTS, Array, load_model
from cameras import CameraFrames
from fleetbrain.robot import (
    CommandSource, GripSensor, GripSensorType, ImageEncoding, Joint, JointType, JpegOptions,
    PickOutcome, PickState, RobotRuntime, TickOutput, TickTimer, VideoOptions)
from image_monitor import RequestSample
from simulation import Measurement

TICK_PERIOD_S = 0.005
MIN_GRIPPING_FORCE = 20  # Newtons.
# Lengths in metres.
PERMIT_DISTANCE = 0.05
BIN_DISTANCE = 0.05
WIDTH_TOLERANCE = 0.015
GRIP_SENSOR = GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.02)


@dataclass
class SensorMessage:
    measurement: Measurement
    frames: CameraFrames | None  # None if this controller has the newest ones.
    has_protective_stop_ended: bool


@dataclass
class CommandMessage:
    positions: Array
    velocities: Array
    is_on_chunk: bool
    owner_id: int
    request: RequestSample


class Controller:
    def __init__(self, runtime: RobotRuntime) -> None:
        self.runtime = runtime
        self.is_holding = False
        model = load_model()
        self.bin_positions = [model.site(f"{color}_bin").pos.copy() for color in ITEM_COLORS]

    def run_tick(self, sensors: SensorMessage) -> CommandMessage:
        measurement = sensors.measurement
        if sensors.has_protective_stop_ended:
            self.runtime.reset_motion()
        output = self.runtime.compute_command(measurement.positions, measurement.velocities)
        self.advance_pick(output, measurement)
        if frames := sensors.frames:
            self.runtime.set_observation(
                {**frames.images, "is_holding": np.array([self.is_holding])},
                capture_times_s=dict.fromkeys(frames.images, frames.capture_time_s))
        status = self.runtime.get_status()
        return CommandMessage(
            output.positions, output.velocities, output.source == CommandSource.CHUNK,
            status.owner_id,
            RequestSample(status.counters.request_count, status.observation_bytes,
                          status.jpeg_quality, status.image_encoding == ImageEncoding.JPEG))

    def advance_pick(self, output: TickOutput, measurement: Measurement) -> None:
        state, tool_position = output.pick_state, measurement.tool_position
        end_attempt = (self.runtime.settle_attempt if state == PickState.INTERRUPTED
                       else self.runtime.report_outcome)
        self.is_holding |= measurement.gripping_force > MIN_GRIPPING_FORCE
        if self.is_holding:
            if abs(measurement.positions[-1] - ITEM_WIDTH) > WIDTH_TOLERANCE:
                self.is_holding = False
                is_at_bin = any(math.dist(tool_position, position) < BIN_DISTANCE
                                for position in self.bin_positions)
                end_attempt(PickOutcome.PICKED if is_at_bin else PickOutcome.UNKNOWN)
        elif state == PickState.INTERRUPTED:
            end_attempt(PickOutcome.UNKNOWN)
        elif state == PickState.PERMIT_SPENT:
            end_attempt(PickOutcome.UNKNOWN if measurement.gripping_force else PickOutcome.FAILED)
        elif state == PickState.ASSIGNED and output.task is not None:
            item_position = json.loads(output.task.payload)["item"]
            if math.dist(tool_position[:2], item_position) < PERMIT_DISTANCE:
                self.runtime.request_permit()


def run_controller(drives: Connection, credentials_path: Path, journal_path: Path,
                   codec: str) -> None:
    """`drives` answers None with a SensorMessage, and applies each CommandMessage."""
    joints = [Joint(joint.name, getattr(JointType, joint.type.upper()), joint.min_position,
                    joint.max_position, joint.max_velocity, joint.max_acceleration,
                    grip_sensor=GRIP_SENSOR if joint.type == "gripper" else None)
              for joint in JOINTS]
    jpeg = JpegOptions(CAMERA_NAMES, min_quality=30) if codec == "jpeg" else None
    video = VideoOptions(CAMERA_NAMES, min_quality=30) if codec == "video" else None
    with RobotRuntime(joints, credentials_path, journal_path, observation_bytes=24000,
                      min_observation_bytes=4000, jpeg=jpeg, video=video) as runtime:
        controller = Controller(runtime)
        timer = TickTimer(TICK_PERIOD_S)
        while True:
            timer.wait_for_next_tick()
            drives.send(None)
            drives.send(controller.run_tick(drives.recv()))
