"""Recordings of a real run, as npm's @mcap/core reads them."""

import base64
import json
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from arm_driver import run_until, start_runtime
from conftest import cluster, create_cluster  # noqa: F401
from fleetbrain.recording import read_messages, read_metadata
from fleetbrain.robot import ActivityMode, RecordingOptions
from local_cluster import LocalCluster
from test_motion_safety import FrozenSensorArm
from test_replay import find_recording, run_directory  # noqa: F401


def check_file(path: Path) -> Any:
    """Returns the output of check_file.js, which must agree with the Python reader."""
    result = json.loads(
        subprocess.check_output(["node", Path(__file__).with_name("check_file.js"), path]))
    assert result["metadata"] == read_metadata(path)
    assert Counter(message.topic for message in read_messages(path)) == {
        topic: len(messages) for topic, messages in result["topics"].items()
        if not topic.startswith("/images/")}
    return result


@pytest.mark.parametrize("trigger", ["pick", "call"])
def test_ticks_and_images_decode(run_directory: Path, trigger: str) -> None:  # noqa: F811
    path = find_recording(run_directory, trigger)
    topics = check_file(path)["topics"]
    assert [tick["command_positions"] for tick in topics["/ticks"]] == [
        list(message.body.command_positions) for message in read_messages(path, ["/ticks"])]
    jpeg = (topics.get("/images/head/preview") or topics["/images/head/jpeg"])[0]
    assert len(topics.get("/images/head/preview", [])) == sum(
        message.body.HasField("frame") for message in read_messages(path, ["/requests"]))
    raw = topics["/images/wrist/raw"][0]
    assert jpeg["format"] == "jpeg" and base64.b64decode(jpeg["data"]).startswith(b"\xff\xd8")
    assert (raw["encoding"], raw["height"], raw["width"], raw["step"]) == ("rgb8", 8, 64, 192)
    assert len(base64.b64decode(raw["data"])) == 8 * 192


def test_file_of_several_chunks(cluster: LocalCluster, tmp_path: Path) -> None:  # noqa: F811
    with start_runtime(cluster, recording=RecordingOptions(tmp_path, duration_s=60)) as runtime:
        runtime.set_observation({"camera": np.zeros((400, 400), np.uint8)}, {"camera": None})
        runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
        run_until(FrozenSensorArm(runtime),
                  lambda _: runtime.get_status().counters.request_count > 20)
        runtime.save_recording()
    path = find_recording(tmp_path, "call")
    assert check_file(path)["chunkCount"] >= 3

    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    with pytest.raises(subprocess.CalledProcessError):
        check_file(path)
