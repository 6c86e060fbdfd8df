"""A policy that holds the pose, and saves the tensors of its newest input to the given path."""

import pickle
import sys
from pathlib import Path

from fleetbrain.policy import Chunk, Observation, serve_policy


def compute_chunks(batch: list[Observation]) -> list[Chunk]:
    if tensors := batch[-1].tensors:
        path = Path(sys.argv[1])
        path.with_suffix(".new").write_bytes(pickle.dumps(dict(tensors)))
        path.with_suffix(".new").replace(path)
    return [Chunk([entry.committed_positions[-1]] * 9, entry.horizon_s / 8) for entry in batch]


if __name__ == "__main__":
    serve_policy(compute_chunks)
