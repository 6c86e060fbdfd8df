"""Picks of a real run, exported as LeRobot datasets and read with pandas and ffmpeg."""

import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import pytest

from arm_driver import run_until, run_until_saved, start_runtime, submit_task
from fleetbrain.robot import PickOutcome, RecordingOptions
from local_cluster import BINARY_DIRECTORY, LocalCluster
from toy_arm import BIN_POSITION, JOINTS, SPEED_FRACTION, ToyArm

GRAY_LEVELS_PER_METER = 100
CAMERA_SHAPES = {"observation.images.head": (32, 48, 3), "observation.images.wrist": (17, 21, 3)}


def compute_brightness(base_x: Any) -> Any:
    return np.clip(100 + GRAY_LEVELS_PER_METER * base_x, 0, 255)


class PositionCameraArm(ToyArm):
    """The red channel of both cameras shows the position of the first joint."""

    def publish_observation(self) -> None:
        color = np.array([compute_brightness(self.positions[0]), 60, 180], np.uint8)
        scene = [*self.item_position, *BIN_POSITION, self.is_holding, SPEED_FRACTION]
        self.runtime.set_observation(
            {"scene": np.array(scene, np.float32), "head": np.tile(color, (32, 48, 1)),
             "wrist": np.tile(color[:, None, None], (1, 17, 21)), "mask": np.eye(8, dtype="u1")},
            dict.fromkeys(["head", "wrist", "mask"]))


@pytest.fixture(scope="module")
def recordings(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Two picks, one that fails, and one whose control loop stalls."""
    directory = tmp_path_factory.mktemp("recordings")
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), brain_count=1)
    cluster.bootstrap_brains()
    try:
        cluster.start_brains()
        with start_runtime(cluster,
                           recording=RecordingOptions(directory, records_picks=True)) as runtime:
            arm = PositionCameraArm(runtime)
            submit_task(cluster, "t1", {"item": [1.6, 0.3, 0.5], "prompt": "pick the cup"})
            run_until_saved(arm, 1)
            submit_task(cluster, "t2", {"item": [1.4, -0.4, 0.7]})
            run_until_saved(arm, 2)
            submit_task(cluster, "t3", {"item": [2.0, 1.0, 0.5]})
            sequence = run_until(arm, lambda tick: tick.task and tick.sequence).sequence
            run_until(arm, lambda tick: tick.sequence > sequence + 3)
            runtime.set_accepting_tasks(False)
            assert runtime.report_outcome(PickOutcome.FAILED)
            run_until_saved(arm, 3)
            runtime.set_accepting_tasks(True)
            submit_task(cluster, "t4")
            run_until(arm, lambda tick: tick.task)
            time.sleep(1.2)
            arm.run_tick()
    finally:
        cluster.stop_brains()
    return directory


def run_export(*arguments: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(
        [sys.executable, "-B", "-m", "fleetbrain.recording.lerobot",
         "--program", BINARY_DIRECTORY / "fleetbrain", *map(str, arguments)],
        capture_output=True, text=True)


def read_video(path: Path, shape: tuple[int, ...], rate_hz: int) -> Any:
    times_s = subprocess.check_output(["ffprobe", "-v", "error", "-show_entries", "packet=pts_time",
                                       "-of", "csv=p=0", path]).split()
    assert list(map(float, times_s)) == pytest.approx(np.arange(len(times_s)) / rate_hz, abs=1e-4)
    pixels = subprocess.check_output(["ffmpeg", "-v", "error", "-i", path, "-f", "rawvideo",
                                      "-pix_fmt", "rgb24", "-"])
    return np.frombuffer(pixels, np.uint8).reshape(-1, *shape)


def read_tables(directory: Path, version: str) -> tuple[list[dict[str, Any]], list[str]]:
    """Returns the episodes, and the tasks in the order of their indices."""
    if version == "v3.0":
        tasks = pandas.read_parquet(directory / "meta/tasks.parquet")
        episodes = pandas.read_parquet(directory / "meta/episodes/chunk-000/file-000.parquet")
    else:
        tasks = pandas.read_json(directory / "meta/tasks.jsonl", lines=True).set_index("task")
        episodes = pandas.read_json(directory / "meta/episodes.jsonl", lines=True)
    assert list(tasks.task_index) == list(range(len(tasks)))
    return episodes.to_dict("records"), list(tasks.index)


@pytest.mark.parametrize("version, rate_hz", [("v3.0", 10), ("v2.1", 15)])
def test_rows_and_videos_show_the_same_motion(recordings: Path, tmp_path: Path, version: str,
                                              rate_hz: int) -> None:
    directory = tmp_path / "dataset"
    result = run_export("--format", version, "--fps", rate_hz, directory, recordings, recordings)
    assert result.stdout.startswith("exported 2 of "), result
    assert list(tmp_path.iterdir()) == [directory]
    info = json.loads((directory / "meta/info.json").read_text())
    assert (info["codebase_version"], info["fps"], info["total_episodes"]) == (version, rate_hz, 2)
    assert info["features"]["action"]["names"] == [joint.name for joint in JOINTS]
    assert {key: tuple(feature["shape"]) for key, feature in info["features"].items()
            if feature["dtype"] == "video"} == CAMERA_SHAPES
    # LeRobot expects the statistics of an image for every feature with "image" in its name.
    assert {key for key in info["features"] if "image" in key} == set(CAMERA_SHAPES)
    episodes, tasks = read_tables(directory, version)
    assert [episode["task_id"] for episode in episodes] == ["t1", "t2"]
    assert tasks == ["pick the cup", "pick the item"]
    all_actions: list[Any] = []
    for index, episode in enumerate(episodes):
        fields = {"chunk_index": 0, "episode_chunk": 0, "file_index": index, "episode_index": index}
        rows = pandas.read_parquet(directory / info["data_path"].format(**fields))
        assert set(rows) == set(info["features"]) - set(CAMERA_SHAPES)
        assert list(rows["index"]) == [len(all_actions) + row for row in range(episode["length"])]
        assert set(rows.task_index) == set(rows.episode_index) == {index}
        if version == "v3.0":
            assert (episode["dataset_from_index"], episode["dataset_to_index"]) == (
                len(all_actions), len(all_actions) + len(rows))
        states, actions = np.stack(rows["observation.state"]), np.stack(rows.action)
        all_actions += list(actions)
        # This arm is measured where the previous tick has commanded it.
        assert np.median(np.abs(actions[:-1] - states[1:]).max(1)) < 0.02
        assert np.ptp(states[:, 0]) > 0.3 and actions[:, -1].min() < 0.05
        image_positions = np.interp(rows.timestamp - rows.frame_age_s, rows.timestamp, states[:, 0])
        for key, shape in CAMERA_SHAPES.items():
            video = read_video(directory / info["video_path"].format(video_key=key, **fields),
                               shape, rate_hz)
            colors = video.mean((1, 2))
            assert np.median(np.abs(colors[:, 0] - compute_brightness(image_positions))) < 4
            assert colors[:, 1:].mean(0) == pytest.approx([60, 180], abs=4)
    assert info["total_frames"] == len(all_actions)
    if version == "v3.0":
        statistics = json.loads((directory / "meta/stats.json").read_text())
        assert statistics["action"]["mean"] == pytest.approx(np.mean(all_actions, 0), abs=1e-5)
        assert statistics["observation.images.head"]["q50"][2] == [[180 / 255]]


def test_options_select_outcomes_and_cameras(recordings: Path, tmp_path: Path) -> None:
    result = run_export("--outcome", "failed", "--camera", "head", tmp_path / "failed", recordings)
    assert result.returncode == 0, result
    assert [episode["task_id"] for episode in read_tables(tmp_path / "failed", "v3.0")[0]] == ["t3"]
    assert [path.name for path in (tmp_path / "failed/videos").iterdir()] == [
        "observation.images.head"]


def test_bad_input_is_named_and_leaves_no_dataset(recordings: Path, tmp_path: Path) -> None:
    directory = tmp_path / "dataset"
    [incident_path] = recordings.glob("*-failed_pick.mcap")
    for arguments, expected_message in [
            ((tmp_path, recordings), "exists"),
            (("--fps", 0, directory, recordings), "--fps=0"),
            ((directory, recordings, __file__), "not an MCAP file"),
            ((directory, incident_path), "not of a whole pick"),
            ((directory, tmp_path / "absent"), "No such file"),
            (("--camera", "mask", directory, recordings), "no RGB image named 'mask'"),
            (("--outcome", "withdrawn", directory, recordings), "it has no tick for"),
            (("--outcome", "unknown", directory, recordings), "is a usable pick")]:
        result = run_export(*arguments)
        assert result.returncode == 2 and expected_message in result.stderr, result
        assert not list(tmp_path.iterdir())
