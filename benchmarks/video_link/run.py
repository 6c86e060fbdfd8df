#!/usr/bin/python3
"""Plays clips as the cameras of one arm, with JPEG and with video; prints JSON lines.

Each run has three real brains behind a lossy link, and kills the arm's owner halfway. It counts
every IP byte that the robot sends, and the error of each image that the policy gets, against the
frame without noise. The last lines compare each JPEG run with video, interpolated to its PSNR.
Needs ffmpeg, and the targets fleetbrain and python_robot.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster  # noqa: E402
from robot_link import read_uplink_bytes, start_link  # noqa: E402

PYTHON_DIRECTORY = str(BINARY_DIRECTORY.parent / "python")
sys.path[:0] = [PYTHON_DIRECTORY, str(SOURCE_DIRECTORY / "examples/toy_arm")]
from fleetbrain.robot import (  # noqa: E402
    ActivityMode, CommandSource, JpegOptions, RobotRuntime, VideoOptions)
from toy_arm import JOINTS, ToyArm  # noqa: E402

CAMERA_RATE_HZ = 30
WARM_UP_CHUNK_COUNT = 10
Frames = NDArray[np.uint8]  # By time, camera, row, column and channel.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clips", nargs="+", metavar="PATH:START_S", help="one for each camera")
    parser.add_argument("--size", default="224x224", help="WIDTHxHEIGHT")
    parser.add_argument("--duration-s", type=float, default=12)
    parser.add_argument("--noise", type=float, default=2, help="the sensor noise's deviation")
    parser.add_argument("--loss", type=float, default=0.02, help="of packets, in each direction")
    parser.add_argument("--round-trip-ms", type=float, default=20)
    parser.add_argument("--batch-ms", type=float, default=40)
    parser.add_argument("--jpeg-qualities", type=int, nargs="*", default=[50, 75, 90])
    parser.add_argument("--video-qualities", type=int, nargs="*", default=[40, 60, 80, 85, 93])
    return parser.parse_args()


def read_frames(arguments: argparse.Namespace) -> Frames:
    width, height = map(int, arguments.size.split("x"))
    cameras = []
    for path, start_s in (clip.rsplit(":", 1) for clip in arguments.clips):
        pixels = subprocess.check_output(
            ["ffmpeg", "-nostdin", "-v", "error", "-ss", start_s, "-t", str(arguments.duration_s),
             "-i", path, "-vf", f"fps={CAMERA_RATE_HZ},scale={width}:{height}:flags=area",
             "-f", "rawvideo", "-pix_fmt", "rgb24", "-"])
        cameras.append(np.frombuffer(pixels, np.uint8).reshape(-1, height, width, 3))
    return np.stack([camera[:min(map(len, cameras))] for camera in cameras], axis=1)


def add_noise(frames: Frames, deviation: float) -> Frames:
    generator = np.random.default_rng(1)
    return np.stack([np.rint(frame + deviation * generator.standard_normal(frame.shape, np.float32))
                     .clip(0, 255).astype(np.uint8) for frame in frames])


def read_thread_time_s(process_id: int, thread_names: tuple[str, ...]) -> float:
    return sum(int((thread / "schedstat").read_text().split()[0]) / 1e9
               for thread in Path(f"/proc/{process_id}/task").iterdir()
               if (thread / "comm").read_text().strip() in thread_names)


class ClipArm(ToyArm):
    """Shows the first frame until start_time_s is set."""

    def __init__(self, runtime: RobotRuntime, frames: Frames) -> None:
        self.frames = frames
        self.start_time_s = math.inf
        self.frame_index = -1
        runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
        super().__init__(runtime)

    def publish_observation(self) -> None:
        index = int(max(0, time.monotonic() - self.start_time_s) * CAMERA_RATE_HZ)
        if (index != self.frame_index or index == 0) and index < len(self.frames):
            self.frame_index = index
            images = {f"camera_{camera}": image for camera, image in enumerate(self.frames[index])}
            self.runtime.set_observation({**images, "frame": np.array([index], np.int32)},
                                         dict.fromkeys(images, RobotRuntime.read_clock()))


def play_clips(arm: ClipArm, cluster: LocalCluster) -> dict[str, object]:
    runtime, duration_s = arm.runtime, len(arm.frames) / CAMERA_RATE_HZ
    first_status = status = runtime.get_status()
    request_bytes, encodings, delays_s = [], Counter[str](), []
    kill_time_s = failover_s = math.inf
    killed_epoch = 0
    decoder_times_s = {brain_id: -read_thread_time_s(process.pid, ("decoder",))
                       for brain_id, process in cluster.processes.items()}
    encoder_names = ("fleetbrain-jpeg", "fleetbrain-vp9")
    encoder_time_s = -read_thread_time_s(os.getpid(), encoder_names)
    arm.start_time_s = time.monotonic()
    while (time_s := time.monotonic() - arm.start_time_s) < duration_s:
        output = arm.run_tick()
        previous_count, status = status.counters.request_count, runtime.get_status()
        if status.counters.request_count != previous_count:
            request_bytes.append(status.observation_bytes)
            encodings[status.image_encoding.name.lower()] += 1
            delays_s.append(status.delay_s)
        if time_s >= duration_s / 2 and not killed_epoch:
            kill_time_s, killed_epoch = time_s, status.epoch
            decoder_times_s[status.owner_id] += read_thread_time_s(
                cluster.processes[status.owner_id].pid, ("decoder",))
            cluster.stop_brain(status.owner_id)
        if output.source == CommandSource.CHUNK and output.epoch > killed_epoch > 0:
            failover_s = min(failover_s, time.monotonic() - arm.start_time_s - kill_time_s)
    encoder_time_s += read_thread_time_s(os.getpid(), encoder_names)
    for brain_id, process in cluster.processes.items():
        decoder_times_s[brain_id] += read_thread_time_s(process.pid, ("decoder",))
    request_count = status.counters.request_count - first_status.counters.request_count
    return {"request_count": request_count, "encodings": encodings,
            "tensor_bytes": round(np.mean(request_bytes)), "max_tensor_bytes": max(request_bytes),
            "encoding_cpu_ms": round(1e3 * encoder_time_s / request_count, 2),
            "decoding_cpu_ms": round(1e3 * sum(decoder_times_s.values()) / request_count, 2),
            "start_delay_ms": round(1e3 * np.median(delays_s)),
            "failover_ms": round(1e3 * failover_s, 0),
            "fallback_tick_count": status.fallback_tick_count - first_status.fallback_tick_count}


def measure_codec(arguments: argparse.Namespace, frames: Frames, noisy_frames: Frames, codec: str,
                  quality: int, directory: Path) -> tuple[float, float]:
    """Returns the PSNR and the bytes on the wire for each input that the policy has received."""
    cluster = LocalCluster(directory)
    np.save(directory / "frames.npy", frames)
    cluster.edit_config('kind = "simulated"', 'kind = "python"')
    command = [sys.executable, "-B", str(Path(__file__).resolve().with_name("psnr_policy.py")),
               str(directory), str(arguments.batch_ms)]
    with cluster.config_path.open("a") as file:
        file.write(f"\n[policy.python]\ncommand = {json.dumps(command)}\n")
    cluster.bootstrap_brains()
    names = [f"camera_{camera}" for camera in range(frames.shape[1])]
    qualities = {"min_quality": quality, "max_quality": quality}
    with start_link(cluster, arguments.round_trip_ms / 1000, arguments.loss) as link:
        try:
            for brain_id in range(cluster.brain_count):
                cluster.start_brain(brain_id, {"PYTHONPATH": PYTHON_DIRECTORY})
            cluster.wait_until_ready()
            cluster.run_command("robot", "enroll", "north", 0, "--output-directory", directory)
            with RobotRuntime(JOINTS, directory / "north-0.toml", directory / "journal",
                              jpeg=JpegOptions(names, **qualities) if codec == "jpeg" else None,
                              video=VideoOptions(names, **qualities) if codec == "video" else None
                              ) as runtime:
                arm = ClipArm(runtime, noisy_frames)
                while runtime.get_status().counters.accepted_chunk_count < WARM_UP_CHUNK_COUNT:
                    arm.run_tick()
                start_bytes = read_uplink_bytes(link)
                report = play_clips(arm, cluster)
                uplink_bytes = read_uplink_bytes(link) - start_bytes
        finally:
            cluster.stop_brains()
    rows = np.loadtxt(directory / "errors")
    errors = rows[rows[:, 0] >= arm.start_time_s, 1]
    psnr, wire_bytes = 10 * math.log10(255 ** 2 / errors.mean()), uplink_bytes / len(errors)
    print(json.dumps({"codec": codec, "quality": quality, "psnr_db": round(psnr, 2),
                      "wire_bytes": round(wire_bytes), "input_count": len(errors), **report}),
          flush=True)
    return psnr, wire_bytes


def main() -> None:
    arguments = parse_arguments()
    frames = read_frames(arguments)
    noisy_frames = add_noise(frames, arguments.noise)

    def run_codec(codec: str, quality: int) -> tuple[float, float]:
        with tempfile.TemporaryDirectory() as directory:
            return measure_codec(arguments, frames, noisy_frames, codec, quality, Path(directory))

    video_points = np.array(sorted(run_codec("video", quality)
                                   for quality in arguments.video_qualities)).reshape(-1, 2)
    jpeg_points = {quality: run_codec("jpeg", quality) for quality in arguments.jpeg_qualities}
    for quality, (psnr, wire_bytes) in jpeg_points.items():
        if len(video_points) > 0 and video_points[0, 0] <= psnr <= video_points[-1, 0]:
            video_bytes = math.exp(np.interp(psnr, video_points[:, 0], np.log(video_points[:, 1])))
            print(json.dumps({"jpeg_quality": quality, "psnr_db": round(psnr, 2),
                              "jpeg_to_video_ratio": round(wire_bytes / video_bytes, 2)}))


if __name__ == "__main__":
    main()
