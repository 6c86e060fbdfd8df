"""Runs the simulation in real time, as the hardware of the controller and camera processes."""

import math
from collections.abc import Callable
from multiprocessing.connection import wait
from pathlib import Path

from cameras import CameraFrames, serve_cameras
from child_process import ChildProcess
from controller import CommandMessage, SensorMessage, run_controller
from fleetbrain.robot import RobotRuntime
from image_monitor import ImageMonitor
from pick_monitor import PickMonitor
from simulation import Scene, Simulation

SAMPLE_PERIOD_S = 0.01
CAMERA_PERIOD_S = 0.1
VIDEO_PERIOD_S = 0.16
TIMEOUT_S = 90


class WorkCell:
    def __init__(self, credentials_path: Path, journal_path: Path, codec: str = "jpeg") -> None:
        self.simulation = Simulation()
        self.monitor = PickMonitor()
        self.image_monitor = ImageMonitor()
        self.command: CommandMessage | None = None
        self.caption = ""
        self.video_scenes: list[tuple[Scene, str]] = []
        self.is_stopped = False  # In a protective stop, the drives ignore commands.
        self.was_stopped = False
        self.controller_arguments = (credentials_path, journal_path, codec)
        self.controller = ChildProcess(run_controller, *self.controller_arguments)
        self.cameras = ChildProcess(serve_cameras)
        self.frames: CameraFrames | None = None
        self.start_time_s = RobotRuntime.read_clock()
        self.next_capture_time_s = 0.0

    def restart_controller(self) -> None:
        self.controller.close()
        self.controller = ChildProcess(run_controller, *self.controller_arguments)
        self.command = None

    def is_on_chunk(self) -> bool:
        return self.command is not None and self.command.is_on_chunk

    def run_for(self, duration_s: float) -> None:
        end_time_s = self.simulation.get_time() + duration_s
        self.run_until(lambda: self.simulation.get_time() >= end_time_s, "the end of a delay")

    def run_until(self, predicate: Callable[[], bool], description: str) -> None:
        deadline_s = self.simulation.get_time() + TIMEOUT_S
        while not predicate():
            if self.simulation.get_time() > deadline_s:
                raise TimeoutError(f"waited {TIMEOUT_S} s for {description}")
            ready = wait([self.controller.connection, self.cameras.connection], SAMPLE_PERIOD_S)
            self.advance_simulation()
            if self.controller.connection in ready:
                self.serve_controller()
            self.serve_cameras(self.cameras.connection in ready)

    def advance_simulation(self) -> None:
        simulation, time_s = self.simulation, RobotRuntime.read_clock() - self.start_time_s
        while simulation.get_time() < time_s:
            simulation.advance_to(min(time_s, simulation.get_time() + SAMPLE_PERIOD_S))
            self.monitor.add_sample(simulation)
            if simulation.get_time() >= len(self.video_scenes) * VIDEO_PERIOD_S:
                source = "cloud chunk" if self.is_on_chunk() else "local fallback"
                self.video_scenes.append((simulation.get_scene(), f"{source}\n{self.caption}"))

    def serve_controller(self) -> None:
        if command := self.controller.connection.recv():
            self.command = command
            self.monitor.speeds.add_command(self.simulation.get_time())
            self.image_monitor.add_tick(command.request, command.is_on_chunk)
            if not self.is_stopped and not self.was_stopped:
                self.simulation.set_command(command.positions)
            return
        self.controller.connection.send(SensorMessage(
            self.simulation.get_measurement(), self.frames,
            has_protective_stop_ended=self.was_stopped and not self.is_stopped))
        self.frames, self.was_stopped = None, self.is_stopped

    def serve_cameras(self, has_frames: bool) -> None:
        if has_frames:
            self.frames = frames = self.cameras.connection.recv()
            self.image_monitor.images = list(frames.images.values())
            self.next_capture_time_s = frames.capture_time_s + CAMERA_PERIOD_S
        if (time_s := RobotRuntime.read_clock()) >= self.next_capture_time_s:
            self.cameras.connection.send((time_s, self.simulation.get_scene()))
            self.next_capture_time_s = math.inf

    def close(self) -> None:
        self.controller.close()
        self.cameras.close()
