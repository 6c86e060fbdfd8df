"""Invalid measurements, capture times, tick times and forks, through fleetbrain.robot."""

import math
import os
import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from arm_driver import run_until, run_until_cloud_control, start_runtime
from fleetbrain.robot import CommandSource, Joint, JointType, RobotRuntime, StopCause
from local_cluster import LocalCluster
from toy_arm import BIN_POSITION, ToyArm

WRIST = Joint("wrist", JointType.CONTINUOUS, max_velocity=2, max_acceleration=1)


class FrozenSensorArm(ToyArm):
    def publish_observation(self) -> None:
        pass


def test_invalid_measurement_never_becomes_a_command(cluster: LocalCluster) -> None:
    with start_runtime(cluster, [WRIST]) as runtime:
        with pytest.raises(ValueError, match='joint "wrist" is not finite'):
            runtime.compute_command([math.nan], [0])
        assert runtime.compute_command([0.5], [0]).stop_cause == StopCause.NONE
        runtime.reset_motion()
        output = runtime.compute_command([math.nan], [0])
        assert (output.positions[0], output.stop_cause) == (0.5, StopCause.INVALID_MEASUREMENT)
        assert runtime.get_status().counters.invalid_measurement_count == 2


def test_tick_time_paces_the_motion(cluster: LocalCluster) -> None:
    # The period is so long that no pause of the host counts as a stall.
    options = {"tick_period_s": 10, "rate_hz": 0.05, "horizon_s": 60}
    joint = Joint("wrist", JointType.CONTINUOUS, max_velocity=2, max_acceleration=0.01)
    with start_runtime(cluster, [joint], **options) as runtime:
        velocities = [runtime.compute_command([0], [1], tick_time_s).velocities[0]
                      for tick_time_s in (100, 110, 140)]
        assert velocities == pytest.approx([0.9, 0.8, 0.5])
        with pytest.raises(ValueError, match="tick_time_s=nan"):
            runtime.compute_command([0], [0], math.nan)


def test_only_a_tensor_that_ages_stops_the_arm(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = FrozenSensorArm(runtime)
        run_until_cloud_control(arm)
        runtime.set_observation({"goal": np.zeros(3), "wrist": np.zeros((16, 16, 3), np.uint8)})
        run_until(arm, lambda output: output.source == CommandSource.FALLBACK
                  and 'stale observation: tensor "wrist"' in runtime.get_status().refusal)
        runtime.set_observation({"goal": b"\xff\xd8", "force": np.zeros(6)},
                                {"goal": None, "force": runtime.read_clock() + 0.01})
        run_until(arm, lambda _: 'tensor "force"' in runtime.get_status().refusal)
        with pytest.raises(ValueError, match="names no tensor"):
            runtime.set_observation({}, {"force": None})


def test_sensor_fault_stops_the_arm_without_an_exception(cluster: LocalCluster) -> None:
    cases: list[tuple[Any, float | None, str]] = [
        (b"frame", time.time(), "in the future"), (b"frame", math.nan, "stale observation"),
        (b"frame", time.time_ns(), "in the future"), (None, None, "has dtype"),
        (bytes(2**20 + 1), None, "1048577 bytes")]
    with start_runtime(cluster) as runtime:
        arm = FrozenSensorArm(runtime)
        for frame, capture_time_s, expected_refusal in cases:
            runtime.set_observation({"wrist": b"frame"})
            run_until_cloud_control(arm)
            runtime.set_observation({"wrist": frame}, {"wrist": capture_time_s})
            run_until(arm, lambda output: output.source == CommandSource.FALLBACK
                      and expected_refusal in runtime.get_status().refusal)


def test_camera_that_returns_its_last_frame_again_stops_the_arm(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = FrozenSensorArm(runtime)
        run_until_cloud_control(arm)
        goal, frame = np.ones((16, 16, 3), np.uint8), np.zeros((16, 16, 3), np.uint8)

        def publish_frames() -> str:
            # The refusal names the first of the oldest tensors, and only the last one may age.
            runtime.set_observation({"goal": goal, "rendering": frame.copy(), "wrist": frame})
            return runtime.get_status().refusal

        for _ in range(10):
            frame += 1
            publish_frames()
        run_until(arm, lambda _: 'stale observation: tensor "wrist"' in publish_frames())


def test_sensor_that_stops_publishing_stops_the_arm(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = FrozenSensorArm(runtime)
        run_until_cloud_control(arm)
        for force in range(30):
            # The refusal names the first of the oldest tensors, and the constant must not age.
            runtime.set_observation({"goal": np.zeros(3), "force": np.full(6, force)})
        run_until(arm, lambda output: output.source == CommandSource.FALLBACK
                  and 'stale observation: tensor "force"' in runtime.get_status().refusal)


class ForceSensorArm(ToyArm):
    """Its driver returns a new array in each call, with the last reading once it has failed."""

    force = 0.0
    has_failed = False

    def publish_observation(self) -> None:
        if not self.has_failed:  # It reverses with each request, so that the test is not random.
            request_count = self.runtime.get_status().counters.request_count
            self.force = request_count % 2 + time.monotonic() % 0.01
        scene = [*self.item_position, *BIN_POSITION, self.is_holding, 0.1]
        self.runtime.set_observation(
            {"scene": np.array(scene, np.float32), "force": np.full(6, self.force)})


def test_driver_that_repeats_its_last_reading_stops_the_arm(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = ForceSensorArm(runtime)
        cluster.run_command("task", "submit", "north", "a")
        run_until(arm, lambda _: runtime.get_status().counters.request_count > 25)
        arm.has_failed = True
        run_until(arm, lambda output: output.source == CommandSource.FALLBACK
                  and 'stale observation: tensor "force"' in runtime.get_status().refusal)
        assert "give it a capture time" in runtime.get_status().refusal
        arm.has_failed = False
        run_until_cloud_control(arm)


def list_descriptors() -> set[str]:
    return {path.name for path in Path("/proc/self/fd").iterdir() if path.is_symlink()}


def check_forked_child(runtime: RobotRuntime, expected_descriptors: set[str]) -> None:
    assert list_descriptors() <= expected_descriptors
    with pytest.raises(RuntimeError, match="belongs to the parent process"):
        runtime.get_status()
    runtime.close()


def test_forked_child_holds_no_descriptor_and_no_lock(cluster: LocalCluster) -> None:
    read_end, write_end = os.pipe()
    expected_descriptors = list_descriptors()
    runtime = start_runtime(cluster)
    if (child_id := os.fork()) == 0:
        try:
            os.read(read_end, 1)
            check_forked_child(runtime, expected_descriptors)
            os._exit(0)
        finally:
            os._exit(1)
    try:
        with pytest.raises(ValueError, match="in use by another runtime"):
            start_runtime(cluster)
        runtime.close()
        with start_runtime(cluster) as runtime:
            run_until_cloud_control(ToyArm(runtime))
    finally:
        os.write(write_end, b"x")
        os.close(read_end)
        os.close(write_end)
    assert os.waitpid(child_id, 0)[1] == 0
