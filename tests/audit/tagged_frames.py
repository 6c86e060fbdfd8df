"""What camera_arm.py and tagging_policy.py agree on: the images, and the key of an attempt."""

import zlib

import numpy as np
from numpy.typing import NDArray

BLOCK_COUNT = 8
BLOCK_PIXELS = 8
# Each block keeps its brightness for this many frames, so a frame depends on its reference.
BLOCK_LIFETIME_FRAMES = 16
# An output is a float32, which holds the integers below this.
TAG_MODULUS = 2**24
NO_TAG = -1


def get_robot_key(site_id: int, robot_id: int) -> int:
    return 1000 * site_id + robot_id


def compute_attempt_key(task_id: str, attempt: int) -> int:
    return zlib.crc32(f"{task_id}/{attempt}".encode()) % TAG_MODULUS


def compute_blocks(robot_key: int, frame_index: int) -> NDArray[np.int64]:
    """Returns the brightness of each block: 32, 96, 160 or 224."""
    blocks = np.arange(BLOCK_COUNT**2)
    seeds = (robot_key * 7919 + blocks) * 104729 + (frame_index + blocks) // BLOCK_LIFETIME_FRAMES
    levels = (seeds % 1000003)**2 % 1000003 % 4
    return np.asarray(32 + 64 * levels).reshape(BLOCK_COUNT, BLOCK_COUNT)


def render_frame(robot_key: int, frame_index: int) -> NDArray[np.uint8]:
    blocks = compute_blocks(robot_key, frame_index).astype(np.uint8)
    return blocks.repeat(BLOCK_PIXELS, 0).repeat(BLOCK_PIXELS, 1)[..., None].repeat(3, 2)


def measure_image_error(image: NDArray[np.uint8], robot_key: int, frame_index: int) -> float:
    """Returns the largest error of a block's mean. One block of another frame gives about 64."""
    means = image.reshape(BLOCK_COUNT, BLOCK_PIXELS, BLOCK_COUNT, BLOCK_PIXELS, 3).mean((1, 3, 4))
    return float(np.abs(means - compute_blocks(robot_key, frame_index)).max())
