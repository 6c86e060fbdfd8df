"""Types and interval arithmetic for the JSON Lines of docs/reference/history_format.md."""

import math
import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

Event = dict[str, Any]
Interval = tuple[float, float]

MILLISECOND_NS = 1_000_000
SECOND_NS = 1_000_000_000
TICK_NS = 5 * MILLISECOND_NS
CLOCK_OFFSET_NS = time.time_ns() - time.monotonic_ns()


@dataclass(frozen=True)
class Finding:
    """One breach. `check` is the promise and the rule, such as `P1.expired`."""

    check: str
    detail: str


def read_time_ns() -> int:
    """Returns a monotonic time that is close to the wall clock's, and so to other machines'."""
    return time.monotonic_ns() + CLOCK_OFFSET_NS


def get_first_tick_time(run: Event) -> int:
    """Returns the clock reading at the first tick of a `tick_run` event."""
    return int(run["time_ns"] + run["first_lag_ns"])


def get_last_tick_time(run: Event) -> int:
    """Returns the clock reading at the last tick of a `tick_run` event."""
    return int(get_run_end(run) - TICK_NS + run["last_lag_ns"])


def get_run_end(run: Event) -> int:
    """Returns the scheduled time of the tick that follows a `tick_run` event."""
    return int(run["time_ns"] + run["tick_count"] * TICK_NS)


def get_start_time(request: Event, chunk: Event) -> int:
    """Returns the start time that the chunk carries or, if it carries none, the request's."""
    return int(request["time_ns"] + chunk.get("delay_ns", request["delay_ns"]))


def contains_time(intervals: Iterable[Interval], time_ns: float) -> bool:
    """Both ends of each interval are included."""
    return any(start <= time_ns <= end for start, end in intervals)


def intersect_intervals(first: list[Interval], second: list[Interval]) -> list[Interval]:
    return [(max(start, other_start), min(end, other_end)) for start, end in first
            for other_start, other_end in second if start < other_end and other_start < end]


def find_longest_gap(intervals: Iterable[Interval], start: float, end: float) -> float:
    """Returns the length of the longest part of [start, end] that no interval covers."""
    longest = 0.0
    for interval_start, interval_end in [*sorted(intervals), (math.inf, math.inf)]:
        longest = max(longest, min(interval_start, end) - start)
        start = max(start, interval_end)
    return longest
