"""A policy whose model is a timed wait: timed_policy.py BATCH_MS LOG_DIRECTORY

Within BATCH_MS, it compares every image with its arm's checksum and plans a move to the arm's
target. It logs each call.
"""

import ctypes
import itertools
import os
import sys
import time

import numpy as np

from fleetbrain.policy import Chunk, Observation, serve_policy

CAMERA_NAMES = ("camera_0", "camera_1", "camera_2")
STEP_S = 0.05
PR_SET_TIMERSLACK = 29
TIMES_S = np.arange(16, dtype=np.float32)[:, None] * STEP_S
DECAY_RATE_HZ = 4
DECAY = np.exp(-DECAY_RATE_HZ * TIMES_S)


def count_wrong_images(entry: Observation) -> int:
    checksums = entry.tensors["expected"][1:].tolist()
    return sum(int(entry.tensors[name].reshape(-1).view(np.int64).sum()) != checksum
               for name, checksum in zip(CAMERA_NAMES, checksums))


def plan_chunks(batch: list[Observation]) -> list[Chunk]:
    """Returns a critically damped approach of each arm's first joint to its target."""
    starts = np.array([entry.committed_positions[-1:] for entry in batch])
    targets = starts.copy()
    targets[:, 0, 0] = [entry.tensors["expected"][0] / 1000 for entry in batch]
    slopes = (np.array([entry.committed_velocities[-1:] for entry in batch])
              + DECAY_RATE_HZ * (starts - targets))
    offsets = (starts - targets + slopes * TIMES_S) * DECAY
    return [Chunk(positions, STEP_S, velocities) for positions, velocities
            in zip(targets + offsets, slopes * DECAY - DECAY_RATE_HZ * offsets)]


def main() -> None:
    batch_s = float(sys.argv[1]) / 1000
    # Columns: start_s, end_s, batch_size, wrong_image_count.
    log = np.memmap(f"{sys.argv[2]}/calls-{os.getpid()}", np.float64, "w+", shape=(1 << 18, 4))
    rows = itertools.cycle(range(len(log)))
    previous_call = 0.0, 0.0, 0, 0

    def compute_chunks(batch: list[Observation]) -> list[Chunk] | list[None]:
        nonlocal previous_call
        start_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        log[next(rows)] = previous_call  # After the wait, this would count as the worker's time.
        is_example = not batch[0].tensors
        wrong_count = 0 if is_example else sum(map(count_wrong_images, batch))
        chunks: list[Chunk] | list[None] = [None] if is_example else plan_chunks(batch)
        time.sleep(max(0, start_s + batch_s - time.clock_gettime(time.CLOCK_BOOTTIME)))
        previous_call = start_s, time.clock_gettime(time.CLOCK_BOOTTIME), len(batch), wrong_count
        return chunks

    ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, 1000)
    serve_policy(compute_chunks, warm_up_batch_sizes=[1])


if __name__ == "__main__":
    main()
