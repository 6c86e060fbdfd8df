"""Images that the runtime compresses, as a Python policy and an openpi server receive them."""

import json
import pickle
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from arm_driver import run_until, run_until_cloud_control, start_runtime, submit_task
from fleetbrain.robot import JpegOptions
from local_cluster import BINARY_DIRECTORY, LocalCluster, start_process
from test_motion_safety import FrozenSensorArm
from test_policy_adapters import (  # noqa: F401
    CameraArm, ClusterFactory, Process, configure_policy, openpi_cluster)
from toy_arm import ToyArm

ROWS, COLUMNS = np.mgrid[:480, :640]
PLANAR_IMAGE = (128 + 100 * np.sin([ROWS / 20, COLUMNS / 30, (ROWS + COLUMNS) / 40])).astype("u1")
IMAGES = {"chw": PLANAR_IMAGE, "hwc": PLANAR_IMAGE.transpose(1, 2, 0), "grey": PLANAR_IMAGE[0],
          "video": np.stack([PLANAR_IMAGE[:, :64, :64], PLANAR_IMAGE[:, 8:72, :64]])}
MASK = np.eye(16, dtype=np.uint8)
OWN_JPEG = b"\xff\xd8\xff\xe0 the integrator's own file"


class ImageArm(ToyArm):
    def publish_observation(self) -> None:
        self.runtime.set_observation({**IMAGES, "mask": MASK, "own": OWN_JPEG})


def configure_image_policy(cluster: LocalCluster) -> Path:
    """Returns the file in which the policy stores its tensors."""
    tensors_path = cluster.directory / "tensors.pickle"
    command = ["/usr/bin/python3", "-B", str(Path(__file__).with_name("image_policy.py")),
               str(tensors_path)]
    configure_policy(cluster, "python", f"[policy.python]\ncommand = {json.dumps(command)}\n")
    cluster.bootstrap_brains()
    return tensors_path


def test_python_policy_receives_arrays_within_the_budget(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(brain_count=1)
    tensors_path = configure_image_policy(cluster)
    cluster.start_brains()
    with start_runtime(cluster, observation_bytes=60000, jpeg=JpegOptions(list(IMAGES))) as runtime:
        run_until_cloud_control(ImageArm(runtime))
        status = runtime.get_status()
    assert 45000 < status.observation_bytes <= status.observation_budget_bytes == 60000
    assert 50 <= status.jpeg_quality < 90
    tensors = pickle.loads(tensors_path.read_bytes())
    assert tensors["own"] == OWN_JPEG and np.array_equal(tensors["mask"], MASK)
    for name, image in IMAGES.items():
        assert (tensors[name].shape, tensors[name].dtype) == (image.shape, np.uint8)
        assert np.abs(tensors[name] - image.astype(int)).mean() < 3


def test_openpi_server_receives_an_array(
        openpi_cluster: tuple[LocalCluster, list[Process]]) -> None:  # noqa: F811
    cluster, _ = openpi_cluster
    submit_task(cluster, "t1", {"prompt": "pick up the cup"})
    with start_runtime(cluster, jpeg=JpegOptions(["camera"], max_quality=100)) as runtime:
        run_until(CameraArm(runtime), lambda tick: tick.positions[0] > 0.02)
        assert runtime.get_status().jpeg_quality == 100


def test_images_beyond_the_memory_limit_are_refused(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(brain_count=1)
    launcher = ["prlimit", f"--data={768 << 20}", BINARY_DIRECTORY / "fleetbrain"]
    if start_process([*launcher, "--version"], cluster.directory / "version.log").wait() != 0:
        pytest.skip("a sanitizer's shadow memory exceeds RLIMIT_DATA")
    configure_image_policy(cluster)
    cluster.processes[0] = start_process(
        [*launcher, "brain", "--config", cluster.config_path, "--id", 0,
         "--data-directory", cluster.get_data_directory(0)], cluster.get_log_path(0))
    cluster.wait_until_ready()
    with start_runtime(cluster, jpeg=JpegOptions(["camera"])) as runtime:
        runtime.set_observation({"camera": np.zeros((5500, 5500), np.uint8)}, {"camera": None})
        run_until(FrozenSensorArm(runtime),
                  lambda _: f"allows a worker {24 << 20}" in runtime.get_status().refusal)


def test_invalid_options_and_images_are_named(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.bootstrap_brains()
    cluster.start_brains()
    with pytest.raises(ValueError, match="min_quality=95 and max_quality=90"):
        start_runtime(cluster, jpeg=JpegOptions(["camera"], min_quality=95))
    cases: list[tuple[Any, str]] = [
        (np.zeros((8, 8, 4), np.uint8), r"shape \(8, 8, 4\) is not \(H, W\)"),
        (np.zeros((8, 8), np.uint16), "not an array of uint8"),
        (OWN_JPEG, "not an array of uint8"),
        (np.zeros((4097, 8192), np.uint8), "expected at most 33554432")]
    with start_runtime(cluster, jpeg=JpegOptions(["camera"])) as runtime:
        for image, expected_message in cases:
            with pytest.raises(ValueError, match=expected_message):
                runtime.set_observation({"camera": image})
