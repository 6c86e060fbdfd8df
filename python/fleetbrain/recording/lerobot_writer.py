"""Writes a LeRobot dataset of version 3.0 or 2.1. Needs pandas, pyarrow and ffmpeg."""

import json
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import pyarrow
import pyarrow.parquet
from numpy.typing import NDArray

from fleetbrain.recording.episodes import Frame

# The templates of data and video files, by version. Each episode has its own files.
PATH_TEMPLATES = {
    "v3.0": ("data/chunk-{chunk_index:03d}/file-{file_index:03d}.parquet",
             "videos/{video_key}/chunk-{chunk_index:03d}/file-{file_index:03d}.mp4"),
    "v2.1": ("data/chunk-{episode_chunk:03d}/episode_{episode_index:06d}.parquet",
             "videos/chunk-{episode_chunk:03d}/{video_key}/episode_{episode_index:06d}.mp4")}
FILES_PER_CHUNK = 1000
PERCENTILES = (1, 10, 50, 90, 99)
MAX_PIXEL_SAMPLE_COUNT = 8192  # Of one camera and episode, for the statistics.
IMAGE_KEY_PREFIX = "observation.images."

Columns = dict[str, NDArray[Any]]


def compute_statistics(columns: Columns, frame_count: int) -> dict[str, dict[str, Any]]:
    """Each column has one row for each frame, or for each sampled pixel."""
    statistics = {}
    for key, column in columns.items():
        is_image = key.startswith(IMAGE_KEY_PREFIX)
        values = column.reshape(len(column), -1).astype(float) / (255 if is_image else 1)
        rows = {"min": values.min(0), "max": values.max(0), "mean": values.mean(0),
                "std": values.std(0),
                **{f"q{rank:02d}": np.percentile(values, rank, 0) for rank in PERCENTILES}}
        statistics[key] = {name: (row.reshape(3, 1, 1) if is_image else row).tolist()
                           for name, row in rows.items()} | {"count": [frame_count]}
    return statistics


def convert_column(column: NDArray[Any]) -> Any:
    """LeRobot reads a feature of shape [1] as a scalar."""
    values = pyarrow.array(column.reshape(-1))
    return (values if column[0].size == 1
            else pyarrow.FixedSizeListArray.from_arrays(values, column.shape[1]))


def select_pixel_format(height: int, width: int) -> str:
    return "yuv444p" if height % 2 or width % 2 else "yuv420p"


class DatasetWriter:
    """Call add_episode for each episode, and then write_metadata."""

    def __init__(self, directory: Path, version: str, rate_hz: int, joint_names: list[str]) -> None:
        self.directory = directory
        self.version = version
        self.rate_hz = rate_hz
        self.joint_names = joint_names
        self.image_shapes: dict[str, tuple[int, ...]] | None = None  # By feature key.
        self.task_indices: dict[str, int] = {}
        self.episodes: list[dict[str, Any]] = []
        self.columns: list[Columns] = []  # Of each episode.
        self.frame_count = 0

    def create_path(self, relative_path: str) -> Path:
        path = self.directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def create_episode_path(self, video_key: str | None = None) -> Path:
        chunk_index, file_index = divmod(len(self.episodes), FILES_PER_CHUNK)
        return self.create_path(PATH_TEMPLATES[self.version][video_key is not None].format(
            chunk_index=chunk_index, file_index=file_index, episode_chunk=chunk_index,
            episode_index=len(self.episodes), video_key=video_key))

    def start_encoder(self, key: str, height: int, width: int) -> "subprocess.Popen[bytes]":
        # As in LeRobot, every second frame is a key frame, which makes random access cheap.
        return subprocess.Popen(
            ["ffmpeg", "-v", "error", "-f", "rawvideo", "-pix_fmt", "rgb24",
             "-s", f"{width}x{height}", "-r", str(self.rate_hz), "-i", "-", "-c:v", "libx264",
             "-crf", "18", "-g", "2", "-bf", "0", "-pix_fmt", select_pixel_format(height, width),
             self.create_episode_path(key).absolute()], stdin=subprocess.PIPE)

    def check_images(self, images: Columns) -> None:
        shapes = {key: image.shape for key, image in images.items()}
        if self.image_shapes is None:
            self.image_shapes = shapes
            for key in shapes:
                if not key.isprintable() or "/" in key:
                    raise ValueError(f"the camera {key!r} has no name that suits a directory")
        elif shapes != self.image_shapes:
            raise ValueError(f"a frame has the images {shapes}, expected {self.image_shapes}")

    def encode_frames(self, frames: Iterable[Frame]) -> Columns:
        """Writes the videos, and returns the other values and a sample of the pixels."""
        rows: dict[str, list[NDArray[Any]]] = defaultdict(list)
        encoders: dict[str, Any] = {}
        with ExitStack() as stack:
            for frame in frames:
                images = {IMAGE_KEY_PREFIX + name: image for name, image in frame.images.items()}
                self.check_images(images)
                for key, image in images.items():
                    if key not in encoders:
                        encoders[key] = stack.enter_context(
                            self.start_encoder(key, *image.shape[:2]))
                    encoders[key].stdin.write(image.tobytes())
                    rows[key].append(image[::7, ::7].reshape(-1, 3).copy())
                rows["observation.state"].append(frame.positions)
                rows["action"].append(frame.action)
                rows["frame_age_s"].append(np.array(frame.frame_age_s, np.float32))
                rows["is_fallback"].append(np.array(frame.is_fallback))
        if any(encoder.returncode != 0 for encoder in encoders.values()):
            raise OSError("ffmpeg has failed")
        columns = {key: np.array(values) for key, values in rows.items()}
        for key in encoders:
            pixels = columns[key].reshape(-1, 3)
            columns[key] = pixels[np.random.default_rng(0).permutation(len(pixels))
                                  [:MAX_PIXEL_SAMPLE_COUNT]]
        return columns

    def add_episode(self, frames: Iterable[Frame], task: str, source: dict[str, str]) -> bool:
        """Returns False, and adds nothing, without a frame. `source` is stored with the episode."""
        if not (columns := self.encode_frames(frames)):
            return False
        indices = np.arange(len(columns["action"]), dtype=np.int64)
        task_index = self.task_indices.setdefault(task, len(self.task_indices))
        columns |= {"timestamp": (indices / self.rate_hz).astype(np.float32),
                    "frame_index": indices, "index": self.frame_count + indices,
                    "episode_index": np.full_like(indices, len(self.episodes)),
                    "task_index": np.full_like(indices, task_index)}
        table = pyarrow.table({key: convert_column(column) for key, column in columns.items()
                               if not key.startswith(IMAGE_KEY_PREFIX)})
        pyarrow.parquet.write_table(table, self.create_episode_path())
        self.episodes.append({"episode_index": len(self.episodes), "tasks": [task],
                              "length": len(indices), **source})
        self.columns.append(columns)
        self.frame_count += len(indices)
        return True

    def describe_features(self) -> dict[str, Any]:
        features: dict[str, Any] = {
            key: {"dtype": column.dtype.name, "shape": [column[0].size],
                  "names": self.joint_names if column.ndim > 1 else None}
            for key, column in self.columns[0].items()}
        for key, (height, width, channel_count) in (self.image_shapes or {}).items():
            features[key] = {
                "dtype": "video", "shape": [height, width, channel_count],
                "names": ["height", "width", "channels"],
                "info": {"video.height": height, "video.width": width, "video.codec": "h264",
                         "video.pix_fmt": select_pixel_format(height, width),
                         "video.fps": self.rate_hz, "video.channels": channel_count,
                         "video.is_depth_map": False, "has_audio": False}}
        return features

    def write_json_lines(self, relative_path: str, values: Iterable[Any]) -> None:
        self.create_path(relative_path).write_text(
            "".join(json.dumps(value) + "\n" for value in values))

    def write_metadata(self) -> None:
        """Requires an episode."""
        data_template, video_template = PATH_TEMPLATES[self.version]
        episode_count = len(self.episodes)
        info = {"codebase_version": self.version, "robot_type": None, "fps": self.rate_hz,
                "total_episodes": episode_count, "total_frames": self.frame_count,
                "total_tasks": len(self.task_indices), "chunks_size": FILES_PER_CHUNK,
                "splits": {"train": f"0:{episode_count}"}, "data_path": data_template,
                "video_path": video_template if self.image_shapes else None,
                "features": self.describe_features()}
        statistics = [compute_statistics(columns, len(columns["index"]))
                      for columns in self.columns]
        if self.version == "v2.1":
            info |= {"total_chunks": -(-episode_count // FILES_PER_CHUNK),
                     "total_videos": episode_count * len(self.image_shapes or {})}
            self.write_json_lines("meta/episodes.jsonl", self.episodes)
            self.write_json_lines("meta/tasks.jsonl", (
                {"task_index": index, "task": task} for task, index in self.task_indices.items()))
            self.write_json_lines("meta/episodes_stats.jsonl", (
                {"episode_index": index, "stats": entry} for index, entry in enumerate(statistics)))
        else:
            info |= {"data_files_size_in_mb": 100, "video_files_size_in_mb": 200}
            self.write_tables(statistics)
        self.write_json_lines("meta/info.json", [info])

    def write_tables(self, statistics: list[dict[str, dict[str, Any]]]) -> None:
        """Writes the metadata that version 3.0 has in place of JSON lines."""
        rows = []
        for index, (episode, columns) in enumerate(zip(self.episodes, self.columns)):
            row: dict[str, Any] = {
                **episode, "dataset_from_index": int(columns["index"][0]),
                "dataset_to_index": int(columns["index"][-1]) + 1,
                "meta/episodes/chunk_index": 0, "meta/episodes/file_index": 0}
            video_prefixes = [f"videos/{key}" for key in self.image_shapes or {}]
            for prefix in ["data", *video_prefixes]:
                row[f"{prefix}/chunk_index"], row[f"{prefix}/file_index"] = divmod(
                    index, FILES_PER_CHUNK)
            for prefix in video_prefixes:
                row[f"{prefix}/from_timestamp"] = 0.0
                row[f"{prefix}/to_timestamp"] = episode["length"] / self.rate_hz
            rows.append(row | {f"stats/{key}/{name}": value
                               for key, values in statistics[index].items()
                               for name, value in values.items()})
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows),
                                    self.create_path("meta/episodes/chunk-000/file-000.parquet"))
        tasks = pandas.DataFrame({"task_index": list(self.task_indices.values())},
                                 pandas.Index(list(self.task_indices), name="task"))
        tasks.to_parquet(self.create_path("meta/tasks.parquet"))
        all_columns = {key: np.concatenate([columns[key] for columns in self.columns])
                       for key in self.columns[0]}
        self.write_json_lines("meta/stats.json",
                              [compute_statistics(all_columns, self.frame_count)])
