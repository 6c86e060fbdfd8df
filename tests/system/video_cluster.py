"""Runs sdk/video_arm.py against sdk/video_policy.py, which checks every image that it gets."""

import json
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster, start_process

SDK_TEST_DIRECTORY = SOURCE_DIRECTORY / "tests/system/sdk"
# The root mean square error of a pixel. An image of the neighboring frame or of the other robot has
# more than 10.
MAX_IMAGE_ERROR = 6


def configure_video_policy(cluster: LocalCluster) -> None:
    command = ["/usr/bin/python3", "-B", str(SDK_TEST_DIRECTORY / "video_policy.py"),
               str(cluster.directory / "image_errors")]
    cluster.edit_config('kind = "simulated"', 'kind = "python"')
    with cluster.config_path.open("a") as file:
        file.write(f"[policy.python]\ncommand = {json.dumps(command)}\n")


def check_policy_images(cluster: LocalCluster, min_input_count: int) -> None:
    errors = list(map(float, (cluster.directory / "image_errors").read_text().split()))
    assert len(errors) >= min_input_count
    assert max(errors) < MAX_IMAGE_ERROR


@contextmanager
def run_video_arm(cluster: LocalCluster, robot_id: int) -> Iterator[Path]:
    """Yields the path of the arm's output."""
    directory = cluster.directory
    cluster.run_command("robot", "enroll", "north", robot_id, "--output-directory", directory)
    log_path = directory / f"arm-{robot_id}.log"
    python_path = f"{BINARY_DIRECTORY.parent}/python:{SOURCE_DIRECTORY}/examples/toy_arm"
    with start_process([sys.executable, "-B", SDK_TEST_DIRECTORY / "video_arm.py",
                        directory / f"north-{robot_id}.toml", directory / f"journal-{robot_id}",
                        robot_id], log_path, {"PYTHONPATH": python_path}) as arm:
        try:
            yield log_path
        finally:
            arm.kill()
