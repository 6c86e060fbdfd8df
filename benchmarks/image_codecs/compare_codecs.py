"""Compares JPEG and H.264 at equal image error, on the cameras of examples/physics_arm.

Run it with examples/physics_arm/python.sh. It needs ffmpeg.
The error is against the frames without sensor noise, and sizes are the sum of both cameras.
"""

import io
import itertools
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import mujoco
import numpy as np
from numpy.typing import NDArray
from PIL import Image

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/physics_arm"
sys.path.append(str(EXAMPLE_DIRECTORY))

from arm_model import CAMERA_NAMES, IMAGE_SHAPE  # noqa: E402
from cameras import SceneRenderer, add_sensor_noise  # noqa: E402
from cluster import Cluster  # noqa: E402
from image_monitor import convert_to_psnr  # noqa: E402
from run_picks import run_picks  # noqa: E402
from simulation import Scene  # noqa: E402
from work_cell import CAMERA_PERIOD_S, WorkCell  # noqa: E402

QUANTIZERS = range(42, 14, -3)  # In order of increasing quality.
JPEG_QUALITIES = (30, 50, 90)
TEXTURE_SIZE = 512

Video = NDArray[np.uint8]
# The decoded frames, and each frame's size in bytes.
CodedVideo = tuple[Video, list[int]]


class RecordingCell(WorkCell):
    scenes: list[Scene]

    def serve_cameras(self, has_frames: bool) -> None:
        super().serve_cameras(has_frames)
        if self.simulation.get_time() >= len(self.scenes) * CAMERA_PERIOD_S:
            self.scenes.append(self.simulation.get_scene())


def record_scenes() -> list[Scene]:
    with tempfile.TemporaryDirectory() as name, closing(Cluster(Path(name))) as cluster:
        with closing(RecordingCell(cluster.start_site(), Path(name, "journal"))) as cell:
            cell.scenes = []
            cell.run_until(cell.is_on_chunk, "the first chunk")
            first_index = len(cell.scenes)
            if violations := run_picks(cell, cluster, ["none", "none"]):
                sys.exit("; ".join(violations))
    return cell.scenes[first_index:]


def load_textured_model(contrast: float) -> mujoco.MjModel:
    """Covers the table with noise of amplitude 1 / frequency, as natural images have.
    `contrast` is its standard deviation."""
    model = mujoco.MjModel.from_xml_string(
        (EXAMPLE_DIRECTORY / "work_cell.xml").read_text()
        .replace('name="table"', 'name="table" material="table"').replace("<worldbody>", f"""
        <asset><texture name="table" type="2d" builtin="flat" width="{TEXTURE_SIZE}"
                        height="{TEXTURE_SIZE}"/>
        <material name="table" texture="table" texuniform="true" texrepeat="2 2"/></asset>
        <worldbody>"""))
    frequencies = np.fft.fftfreq(TEXTURE_SIZE, 1)
    spectra = np.fft.fft2(np.random.default_rng(1).normal(size=(4, TEXTURE_SIZE, TEXTURE_SIZE)))
    fields = np.fft.ifft2(spectra / np.hypot(frequencies, frequencies[:, None]).clip(0.01)).real.T
    texture = fields[..., :1] + 0.3 * fields[..., 1:]  # Brightness varies more than color.
    model.tex_data[:] = (170 + contrast * texture / texture.std()).clip(0, 255).ravel()
    return model


def render_videos(scenes: list[Scene], contrast: float) -> list[Video]:
    with patch("cameras.load_model", return_value=load_textured_model(contrast)):
        renderer = SceneRenderer(*IMAGE_SHAPE[:2], has_shadows=False)
    with closing(renderer.renderer):
        return [np.array([renderer.render_image(scene, camera_name) for scene in scenes])
                for camera_name in CAMERA_NAMES]


def code_jpeg(video: Video, quality: int) -> CodedVideo:
    files = [io.BytesIO() for _ in video]
    for frame, file in zip(video, files):
        Image.fromarray(frame).save(file, "JPEG", quality=quality)
    return (np.array([np.asarray(Image.open(file)) for file in files]),
            [len(file.getvalue()) for file in files])


def code_h264(video: Video, quantizer: int, key_interval: int) -> CodedVideo:
    """Without B frames or look-ahead, which add delay, and without x264's banner."""
    raw_options = f"-f rawvideo -pix_fmt rgb24 -s {video.shape[2]}x{video.shape[1]}"
    scaler = "-sws_flags bilinear+accurate_rnd+full_chroma_int"

    def run_tool(line: str, data: bytes) -> bytes:
        program, *options = line.split()
        return subprocess.check_output([program, "-v", "error", *options], input=data)

    stream = run_tool(
        f"ffmpeg {raw_options} -i - {scaler} -pix_fmt yuvj420p -c:v libx264 -threads 1 "
        f"-preset veryfast -tune zerolatency,psnr -qp {quantizer} -g {key_interval} "
        "-bsf:v filter_units=remove_types=6 -f h264 -", video.tobytes())
    pixels = run_tool(f"ffmpeg -f h264 -i - {scaler} {raw_options} -", stream)
    sizes = run_tool("ffprobe -f h264 -show_entries packet=size -of csv=p=0 -", stream)
    return np.frombuffer(pixels, np.uint8).reshape(video.shape), list(map(int, sizes.split()))


def summarize_videos(references: list[Video], videos: list[CodedVideo]) -> tuple[float, float]:
    """Returns the PSNR in dB, and the bytes of one observation."""
    errors = [np.mean(np.square(reference.astype(np.float32) - frames))
              for reference, (frames, _) in zip(references, videos)]
    return convert_to_psnr(np.mean(errors)), sum(sum(sizes) / len(sizes) for _, sizes in videos)


def main() -> None:
    scenes = record_scenes()
    random = np.random.default_rng(1)
    print("| Texture | Hz | Quality | PSNR (dB) | JPEG bytes | H.264 bytes | H.264 key frames |")
    print("|---" * 7 + "|")
    for contrast, stride in itertools.product((40, 0), (1, 3)):
        references = render_videos(scenes[::stride], contrast)
        videos = [add_sensor_noise(video, random) for video in references]
        curves = [np.transpose([
            summarize_videos(references, [code_h264(video, quantizer, key_interval)
                                          for video in videos]) for quantizer in QUANTIZERS])
                  for key_interval in (len(videos[0]), 1)]
        for quality in JPEG_QUALITIES:
            psnr, size = summarize_videos(references, [code_jpeg(item, quality) for item in videos])
            h264_sizes = [np.interp(psnr, np.maximum.accumulate(psnrs), sizes, np.nan, np.nan)
                          for psnrs, sizes in curves]
            print(f"| {contrast} | {1 / (stride * CAMERA_PERIOD_S):.1f} | {quality} | {psnr:.1f} |",
                  *(f"{value:.0f} |" for value in (size, *h264_sizes)), flush=True)


if __name__ == "__main__":
    main()
