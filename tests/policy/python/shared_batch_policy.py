"""A policy that reports its arrays, for shared_batch_test.cpp.

Each chunk has the rows (robot_id, pixel), (is_shared, is_intact) and (mapped_count, state).
"""

from pathlib import Path
from typing import Any

import numpy as np

from fleetbrain.policy import Batch, Chunk, serve_policy

kept_arrays: list[tuple[Any, Any]] = []  # Each with a copy.


def find_buffer_ranges() -> list[range]:
    lines = Path("/proc/self/maps").read_text().splitlines()
    return [range(*(int(bound, 16) for bound in line.split()[0].split("-")))
            for line in lines if "fleetbrain-batch" in line]


def compute_chunks(batch: Batch) -> list[Chunk | None]:
    if batch[0].task is None:
        return [None] * len(batch)
    actions = [entry.task.id for entry in batch if entry.task]
    if "reverse" in actions:
        batch.reverse()
    images = batch.stack_tensor("camera")
    assert images.flags.c_contiguous and images.shape == (len(batch), 2, 3)
    assert all(list(entry.tensors) == (["state", "own", "camera"] if entry.robot_id % 2 else
                                       ["camera", "own", "state"]) for entry in batch)
    assert all(entry.tensors["own"] == b"%d" % entry.robot_id for entry in batch)
    images += 100
    if "keep" in actions:
        kept_arrays.append((batch[0].tensors["camera"][1], images[0, 1].copy()))
    if "raise" in actions:
        raise RuntimeError("bad image")
    ranges = find_buffer_ranges()
    is_shared = any(images.ctypes.data in addresses for addresses in ranges)
    is_intact = all(np.array_equal(*pair) for pair in kept_arrays)
    chunks: list[Chunk | None] = [
        Chunk([[entry.robot_id, entry.tensors["camera"][1, 2] - 100], [is_shared, is_intact],
               [len(ranges), state]], 0.1)
        for entry, state in zip(batch, batch.stack_tensor("state"))]
    return chunks[::-1] if "reverse" in actions else chunks


if __name__ == "__main__":
    serve_policy(compute_chunks)
