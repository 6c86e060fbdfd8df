"""A two-stage policy that describes its cache in its state, for worker_cache_test.cpp."""

from collections import deque
from types import SimpleNamespace

import numpy as np

from fleetbrain.policy import Batch, Cache, Chunk, serve_policy

freed_robot_ids: list[int] = []


def refresh_caches(batch: Batch) -> None:
    for entry in batch:
        entry.cache["robot_id"] = entry.robot_id
        entry.cache["refresh_count"] = entry.cache.get("refresh_count", 0) + 1


def compute_chunks(batch: Batch) -> list[Chunk]:
    chunks = []
    for entry in batch:
        action = entry.task.id if entry.task else ""
        frames = entry.cache.setdefault("frames", deque())
        pixels = np.zeros(2 << 20 if action == "grow" else 1, np.uint8)
        frames.append(SimpleNamespace(pixels=pixels, cache=entry.cache))
        if action == "raise":
            raise RuntimeError("bad input")
        state = (f"new={entry.is_cache_new} frames={len(frames)} age={entry.cache_age_s} "
                 f"refreshes={entry.cache['refresh_count']} freed={freed_robot_ids}")
        chunks.append(Chunk([[0, 0]], 0.1, state=state.encode()))
    return chunks


def free_cache(cache: Cache) -> None:
    if cache["robot_id"] > 0:
        freed_robot_ids.append(cache["robot_id"])


if __name__ == "__main__":
    serve_policy(compute_chunks, refresh_caches=refresh_caches, free_cache=free_cache)
