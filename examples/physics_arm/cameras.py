"""Renders the robot's cameras, in a process of their own, and the video."""

from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import mujoco
import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageDraw

from arm_model import CAMERA_NAMES, IMAGE_SHAPE, ITEM_COLORS, load_model
from simulation import Scene

VIDEO_SPEEDUP = 2
SENSOR_NOISE = 3  # The standard deviation of a pixel's value.


@dataclass
class CameraFrames:
    capture_time_s: float
    images: dict[str, NDArray[np.uint8]]


class SceneRenderer:
    def __init__(self, height: int, width: int, has_shadows: bool) -> None:
        self.model = load_model()
        self.data = mujoco.MjData(self.model)
        self.renderer = mujoco.Renderer(self.model, height, width)
        self.renderer.scene.flags[mujoco.mjtRndFlag.mjRND_SHADOW] = has_shadows

    def render_image(self, scene: Scene, camera_name: str) -> NDArray[np.uint8]:
        self.data.qpos[:] = scene.positions
        self.model.geom("item").rgba = ITEM_COLORS[scene.item_color]
        mujoco.mj_forward(self.model, self.data)
        self.renderer.update_scene(self.data, camera_name)
        return np.asarray(self.renderer.render())


def add_sensor_noise(image: NDArray[np.uint8], random: np.random.Generator) -> NDArray[np.uint8]:
    """Without noise, a rendered image compresses far better than a camera's."""
    noise = SENSOR_NOISE * random.standard_normal(image.shape, np.float32)
    return np.array(np.rint(image + noise).clip(0, 255), np.uint8)


def serve_cameras(connection: Connection) -> None:
    """Answers each (capture_time_s, scene) with CameraFrames."""
    renderer = SceneRenderer(*IMAGE_SHAPE[:2], has_shadows=False)
    random = np.random.default_rng(1)
    while True:
        capture_time_s, scene = connection.recv()
        connection.send(CameraFrames(capture_time_s, {
            name: add_sensor_noise(renderer.render_image(scene, name), random)
            for name in CAMERA_NAMES}))


def write_video(path: Path, scenes: Sequence[tuple[Scene, str]], period_s: float) -> None:
    """Writes an animated GIF of (scene, caption) pairs that were recorded period_s apart."""
    renderer = SceneRenderer(360, 480, has_shadows=True)
    images = []
    for scene, caption in scenes:
        images.append(Image.fromarray(renderer.render_image(scene, "video")))
        ImageDraw.Draw(images[-1]).text((10, 8), caption, fill="black", font_size=15)
    renderer.renderer.close()
    images[0].save(path, save_all=True, append_images=images[1:], loop=0,
                   duration=1000 * period_s / VIDEO_SPEEDUP)
