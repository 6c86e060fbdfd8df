"""A policy that holds the pose, and logs how far its images are from the rendered ones."""

import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy import Chunk, Observation, serve_policy

PAN_PERIOD = 400


def render_texture(robot_id: int) -> NDArray[np.uint8]:
    rows, columns = np.mgrid[:120, :160 + PAN_PERIOD]
    phases = columns / 3 + 4 * np.sin(rows / (7 + 3 * robot_id))
    luma = 125 + 60 * np.sin(phases) * np.sin(columns / 17)
    return np.stack([luma + 30 * np.sin((columns + rows) / 25 + 2 * channel + robot_id)
                     for channel in range(3)], -1).astype(np.uint8)


TEXTURES = [render_texture(robot_id) for robot_id in range(2)]


def render_images(robot_id: int, frame_index: int) -> dict[str, NDArray[np.uint8]]:
    """A camera that pans, and a fixed planar one that sees a moving square."""
    offset = frame_index % PAN_PERIOD
    overhead = TEXTURES[robot_id][:75, :101].copy()
    overhead[30:50, offset % 80:offset % 80 + 20] = 30
    return {"wrist": TEXTURES[robot_id][:, offset:offset + 160],
            "overhead": overhead.transpose(2, 0, 1)}


def compute_worst_error(tensors: Any) -> float:
    """The highest root mean square error of an image; infinity for a wrong type or shape."""
    return max(float(np.sqrt(np.mean(np.square(tensors[name] - image.astype(float)))))
               if (tensors[name].shape, tensors[name].dtype) == (image.shape, np.uint8) else np.inf
               for name, image in render_images(*tensors["frame"]).items())


def compute_chunks(batch: list[Observation]) -> list[Chunk]:
    with open(sys.argv[1], "a") as log:
        log.writelines(f"{compute_worst_error(entry.tensors)}\n"
                       for entry in batch if entry.tensors)
    return [Chunk([entry.committed_positions[-1]] * 9, entry.horizon_s / 8) for entry in batch]


if __name__ == "__main__":
    serve_policy(compute_chunks)
