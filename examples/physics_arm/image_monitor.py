"""Measures what the link costs during one pick: request rate, image size and image error."""

import io
import math
import time
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from PIL import Image

COLUMN_TITLES = f"{'Hz':>5} {'bytes':>6} {'quality':>7} {'PSNR dB':>7} {'fallback':>8}"


@dataclass
class RequestSample:
    """The runtime's newest request."""
    number: int
    observation_bytes: int
    jpeg_quality: int
    is_jpeg: bool


def compute_squared_error(image: NDArray[np.uint8], jpeg_quality: int) -> float:
    """Pillow's default JPEG settings are those of the runtime."""
    file = io.BytesIO()
    Image.fromarray(image).save(file, "JPEG", quality=jpeg_quality)
    return float(np.mean(np.square(np.asarray(Image.open(file), np.float32) - image)))


def convert_to_psnr(squared_error: float) -> float:
    return 10 * math.log10(255 ** 2 / squared_error)


class ImageMonitor:
    def __init__(self) -> None:
        self.images: list[NDArray[np.uint8]] = []  # The newest frame of each camera.
        self.start_time_s = time.monotonic()
        self.fallback_flags: list[bool] = []
        self.request_number = 0
        self.rows: list[tuple[int, int, float]] = []

    def add_tick(self, request: RequestSample, is_on_chunk: bool) -> None:
        self.fallback_flags.append(not is_on_chunk)
        if self.images and request.jpeg_quality and request.number != self.request_number:
            self.request_number = request.number
            image = self.images[request.number % len(self.images)]
            # The error of a video frame depends on its reference, which only the runtime has.
            squared_error = (compute_squared_error(image, request.jpeg_quality) if request.is_jpeg
                             else math.nan)
            self.rows.append((request.observation_bytes, request.jpeg_quality, squared_error))

    def format_columns(self) -> str:
        if not self.rows:
            return "no request"
        observation_bytes, quality, squared_error = np.mean(self.rows, axis=0)
        psnr = "-" if math.isnan(squared_error) else f"{convert_to_psnr(squared_error):.1f}"
        return (f"{len(self.rows) / (time.monotonic() - self.start_time_s):5.1f} "
                f"{observation_bytes:6.0f} {quality:7.0f} {psnr:>7} "
                f"{np.mean(self.fallback_flags):8.1%}")
