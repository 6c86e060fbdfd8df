#!/usr/bin/python3
"""Times the writing, reading and replay of recordings from a local cluster, and checks each chunk.

Usage: run.py [SECONDS:IMAGE_SIDE...]
"""

import os
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / name) for name in (
    "build/release/python", "tests/system", "tests/system/sdk", "examples/toy_arm")]

import replayed_policy  # noqa: E402
from arm_driver import run_until_cloud_control, start_runtime  # noqa: E402
from fleetbrain.recording import read_messages, replay_policy  # noqa: E402
from fleetbrain.robot import ActivityMode, RecordingOptions  # noqa: E402
from local_cluster import BINARY_DIRECTORY, LocalCluster  # noqa: E402
from toy_arm import TICK_PERIOD_S, ToyArm  # noqa: E402

AMPLITUDE = 0.3


class StaticCameraArm(ToyArm):
    def publish_observation(self) -> None:
        """Keeps the runtime's observation."""


@contextmanager
def print_duration(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{label} {(time.monotonic() - start_time) * 1000:.0f} ms, ", end="")


def measure_recording(cluster: LocalCluster, seconds: int, image_side: int) -> None:
    directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    runtime = start_runtime(cluster, recording=RecordingOptions(
        directory, duration_s=seconds, max_buffer_bytes=1 << 30, max_directory_bytes=4 << 30))
    runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
    runtime.set_observation({"camera": np.ones((image_side, image_side, 3), np.uint8)},
                            {"camera": None})
    arm = StaticCameraArm(runtime)
    run_until_cloud_control(arm)
    for _ in range(round(seconds / TICK_PERIOD_S)):
        arm.run_tick()
    with print_duration("write"):
        runtime.save_recording()
        runtime.close()
    [path] = directory.iterdir()
    content = path.read_bytes()
    with print_duration("plain write and sync"), open(directory / "copy", "wb", 0) as file:
        file.write(content)
        os.fdatasync(file)
    with print_duration("read"):
        message_count = sum(1 for _ in read_messages(path))
    with print_duration("replay"):
        comparisons = replay_policy(
            path, lambda batch: [replayed_policy.compute_chunk(batch[0], AMPLITUDE)],
            BINARY_DIRECTORY / "fleetbrain")
        results = [(entry.exchange.is_exact, entry.position_errors.max()) for entry in comparisons]
    errors = [error for is_exact, error in results if is_exact]
    print(f"{len(content) / 1e6:.1f} MB, {message_count} messages, "
          f"{len(errors)} of {len(results)} inputs exact", flush=True)
    assert max(errors) == 0


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory), brain_count=1)
        cluster.edit_config('kind = "simulated"', 'kind = "python"')
        command = [sys.executable, "-B", replayed_policy.__file__, str(AMPLITUDE)]
        with cluster.config_path.open("a") as file:
            file.write(f"[policy.python]\ncommand = {command}\n")
        cluster.bootstrap_brains()
        try:
            cluster.start_brain(0, {"PYTHONPATH": str(ROOT / "python")})
            for argument in sys.argv[1:] or ["10:8", "10:224", "100:224"]:
                measure_recording(cluster, *map(int, argument.split(":")))
        finally:
            cluster.stop_brains()


if __name__ == "__main__":
    main()
