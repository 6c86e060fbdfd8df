"""The caches that a worker keeps for its robots. The brain chooses their slots and refreshes."""

import gc
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from types import ModuleType
from typing import Any

from fleetbrain.policy.values import Batch, Cache

RefreshFunction = Callable[[Batch], None]
FreeFunction = Callable[[Cache], None]


@dataclass(slots=True)
class Slot:
    cache_id: int
    refresh_time_s: float  # Of the observation.
    use_time: float
    cache: Cache = field(default_factory=dict)


def count_bytes(cache: Cache) -> int:
    """Counts each array, tensor and byte string that `cache` refers to, directly or not.

    It skips modules and whatever is callable, such as a model, which all caches share.
    """
    byte_count = 0
    visited_ids = set()
    pending: list[Any] = [cache]
    while pending:
        value = pending.pop()
        if id(value) in visited_ids or callable(value) or isinstance(value, ModuleType):
            continue
        visited_ids.add(id(value))
        if isinstance(value, bytes | bytearray):
            byte_count += len(value)
        elif isinstance(size := getattr(value, "nbytes", None), int):
            byte_count += size
        else:
            pending += gc.get_referents(value)
    return byte_count


class CacheStore:
    def __init__(self, settings: dict[str, Any], refresh_caches: RefreshFunction | None,
                 free_cache: FreeFunction | None) -> None:
        if (refresh_caches is not None) != settings["has_refresh"]:
            raise ValueError("policy.cache.refresh_rate_hz and serve_policy's refresh_caches "
                             "must be given together")
        self.max_bytes: int = settings["max_bytes"]
        self.idle_timeout_s: float = settings["idle_timeout_s"]
        self.refresh_caches = refresh_caches
        self.free_cache = free_cache
        self.slots: dict[int, Slot] = {}
        # Of the newest call.
        self.slot_indices: list[int] = []
        self.refresh_duration_s = 0.0

    def free_slots(self, slot_indices: Iterable[int]) -> None:
        for slot_index in slot_indices:
            slot = self.slots.pop(slot_index, None)
            if slot and self.free_cache:
                self.free_cache(slot.cache)

    def open_caches(self, batch: Batch) -> None:
        """Sets each observation's cache, and runs the slow stage.

        An observation that no robot has sent gets a slot of a negative index, for this call only.
        """
        now = time.monotonic()
        self.free_slots([index for index, slot in self.slots.items()
                         if index < 0 or now - slot.use_time > self.idle_timeout_s])
        self.slot_indices = []
        stale_entries = []
        for entry in batch:
            cache_id, slot_index, needs_refresh = (entry.cache_use
                                                   or (0, -1 - len(self.slot_indices), True))
            entry.is_cache_new = (slot_index not in self.slots
                                  or self.slots[slot_index].cache_id != cache_id)
            if entry.is_cache_new:
                self.free_slots([slot_index])
                self.slots[slot_index] = Slot(cache_id, entry.observation_time_s, now)
            slot = self.slots[slot_index]
            if entry.is_cache_new or needs_refresh:
                slot.refresh_time_s = entry.observation_time_s
                stale_entries.append(entry)
            slot.use_time = now
            entry.cache = slot.cache
            entry.cache_age_s = entry.observation_time_s - slot.refresh_time_s
            self.slot_indices.append(slot_index)
        self.refresh_duration_s = 0.0
        if self.refresh_caches and stale_entries:
            start_time = time.monotonic()
            self.refresh_caches(Batch(stale_entries))
            self.refresh_duration_s = time.monotonic() - start_time

    def discard_caches(self) -> None:
        """Frees those of the newest call, which an exception may have left half written."""
        self.free_slots(self.slot_indices)

    def check_size(self, batch_index: int) -> None:
        """Frees that cache of the newest call, and raises, if it is too large."""
        slot_index = self.slot_indices[batch_index]
        byte_count = count_bytes(self.slots[slot_index].cache)
        if byte_count > self.max_bytes:
            self.free_slots([slot_index])
            raise ValueError(f"the cache holds {byte_count} bytes, and policy.cache.robot_mib "
                             f"allows {self.max_bytes}")
