"""Converts and validates a chunk's outputs and state, as in include/fleetbrain/policy_outputs.h."""

import re
from collections.abc import Mapping

import numpy as np

from fleetbrain.policy.values import ActionChunk, Chunk, Output

MAX_OUTPUT_COUNT = 16
MAX_SAMPLE_COUNT = 256
MAX_TIME_S = 60.0
MAX_STATE_BYTES = 16 << 10
NAME_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,64}")

Samples = list[tuple[float, float]]  # Seconds from the first waypoint, and the value from then on.


def convert_output(name: str, output: Output, step_s: float, first_row_s: float) -> Samples:
    """Returns the samples at which the value changes. That of the first row applies at once."""
    if not isinstance(name, str) or not NAME_PATTERN.fullmatch(name):
        raise ValueError(f'output name {name!r} is not 1 to 64 letters, digits, "_" and "-"')
    try:
        values = np.atleast_1d(np.asarray(
            list(output.values()) if isinstance(output, Mapping) else output, np.float32))
    except (TypeError, ValueError) as error:
        raise ValueError(f"Chunk.outputs[{name!r}] is not numeric: {error}") from error
    if values.ndim != 1 or len(values) > MAX_SAMPLE_COUNT:
        raise ValueError(f"Chunk.outputs[{name!r}] has shape {values.shape}, "
                         f"expected a number or at most {MAX_SAMPLE_COUNT} numbers")
    if not np.isfinite(values).all():
        raise ValueError(f"Chunk.outputs[{name!r}] has a value that is not finite")
    times_s = (map(float, output) if isinstance(output, Mapping)
               else (index and first_row_s + index * step_s for index in range(len(values))))
    samples: Samples = []
    for time_s, value in sorted(zip(times_s, values.tolist(), strict=True)):
        if not 0 <= time_s <= MAX_TIME_S:
            raise ValueError(f"Chunk.outputs[{name!r}] has time {time_s}, "
                             f"expected 0 to {MAX_TIME_S} s")
        if not samples or value != samples[-1][1]:
            samples.append((time_s, value))
    return samples


def convert_outputs(chunk: Chunk) -> dict[str, Samples]:
    if len(chunk.outputs) > MAX_OUTPUT_COUNT:
        raise ValueError(f"Chunk.outputs has {len(chunk.outputs)} names, "
                         f"expected at most {MAX_OUTPUT_COUNT}")
    step_s = float(chunk.step_s)
    first_row_s = step_s if isinstance(chunk, ActionChunk) else 0
    return {name: samples for name, output in chunk.outputs.items()
            if (samples := convert_output(name, output, step_s, first_row_s))}


def convert_state(chunk: Chunk) -> bytes:
    if not isinstance(chunk.state, (bytes, bytearray)):
        raise TypeError(f"Chunk.state is {type(chunk.state).__name__}, expected bytes")
    if len(chunk.state) > MAX_STATE_BYTES:
        raise ValueError(f"Chunk.state has {len(chunk.state)} bytes, "
                         f"expected at most {MAX_STATE_BYTES}")
    return bytes(chunk.state)
