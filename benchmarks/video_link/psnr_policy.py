"""Holds the pose, and logs the error of each input: psnr_policy.py DIRECTORY BATCH_MS"""

import sys
import time
from pathlib import Path

import numpy as np

from fleetbrain.policy import Chunk, Observation, serve_policy


def main() -> None:
    directory, batch_s = Path(sys.argv[1]), float(sys.argv[2]) / 1000
    frames = np.load(directory / "frames.npy", mmap_mode="r")

    def compute_chunks(batch: list[Observation]) -> list[Chunk]:
        start_s = time.monotonic()
        for tensors in (entry.tensors for entry in batch if entry.tensors):
            errors = [np.square(tensors[f"camera_{index}"] - image.astype(np.float32)).mean()
                      for index, image in enumerate(frames[tensors["frame"][0]])]
            with (directory / "errors").open("a") as log:
                print(start_s, np.mean(errors), file=log)
        time.sleep(max(0, start_s + batch_s - time.monotonic()))
        return [Chunk([entry.committed_positions[-1]] * 9, entry.horizon_s / 8) for entry in batch]

    serve_policy(compute_chunks, warm_up_batch_sizes=[1])


if __name__ == "__main__":
    main()
