"""Returns 50 waypoints that hold the last byte of each robot's image."""

import numpy as np

from fleetbrain.policy import Chunk, Observation, serve_policy


def compute_chunks(batch: list[Observation]) -> list[Chunk]:
    return [Chunk(np.full((50, len(entry.joints)), entry.tensors["camera"][-1, -1, -1], np.float32),
                  step_s=0.02) for entry in batch]


if __name__ == "__main__":
    serve_policy(compute_chunks, example_tensors={"camera": np.zeros((1, 1, 1), np.uint8)})
