"""One boot of one robot, from `power_on` to `power_off`, indexed for the checks."""

import bisect
import functools
import math
from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter

from environment import Environment
from history import TICK_NS, Event, Interval, get_run_end, get_start_time


class Boot:
    def __init__(self, events: list[Event], environment: Environment) -> None:
        self.environment = environment
        self.power_on = events[0]
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.start: int = self.power_on["time_ns"]
        self.end: int = self.events["power_off"][0]["time_ns"]
        self.runs = self.events["tick_run"]
        self.chunk_runs = [run for run in self.runs if run["sequence"]]
        self.requests = {event["sequence"]: event for event in reversed(self.events["request"])}
        # The first arrival of each (sequence, epoch).
        self.chunks = {(event["sequence"], event["epoch"]): event
                       for event in reversed(self.events["reply"]) if event["is_chunk"]}
        self._scene_times = [event["time_ns"] for event in self.events["scene_change"]]

    def find_scene_end(self, request: Event) -> float:
        """Returns the time of the first scene change that the observation does not include."""
        index = bisect.bisect_left(self._scene_times, request["time_ns"])
        for change in self.events["scene_change"][index:]:
            if change["scene_version"] > request["scene_version"]:
                return float(change["time_ns"])
        return math.inf

    def is_timely(self, request: Event, chunk: Event) -> bool:
        """Whether the chunk arrived by its start time, and starts before its expiry."""
        return bool(chunk["time_ns"] <= get_start_time(request, chunk) <
                    request["time_ns"] + self.environment.horizon_ns)

    def is_active(self, time_ns: int) -> bool:
        index = bisect.bisect(self.events["activity"], time_ns, key=itemgetter("time_ns"))
        return index > 0 and bool(self.events["activity"][index - 1]["task_id"])

    def is_fallback(self, event: Event) -> bool:
        """`event` is a `tick_run` or a chunk. A held chunk is no cloud control of an active arm."""
        chunk = self.chunks.get((event["sequence"], event["epoch"]), {})
        return not event["sequence"] or (
            chunk.get("is_hold", False) and
            self.is_active(self.requests.get(event["sequence"], event)["time_ns"]))

    def count_scheduled_ticks(self, interval: Interval) -> int:
        """Returns the number of executed and skipped ticks in the half-open `interval`."""
        return sum(bisect.bisect_left(ticks, interval[1]) - bisect.bisect_left(ticks, interval[0])
                   for ticks in self._tick_ranges)

    @functools.cached_property
    def _tick_ranges(self) -> list[range]:
        ranges: list[range] = []
        for start, end in sorted([*self.find_skipped_intervals(),
                                  *((run["time_ns"], get_run_end(run)) for run in self.runs)]):
            is_adjacent = ranges and ranges[-1].stop == start
            ranges.append(range(ranges.pop().start if is_adjacent else start, end, TICK_NS))
        return ranges

    def find_active_intervals(self) -> list[Interval]:
        changes = self.events["activity"]
        end_times = [*(change["time_ns"] for change in changes[1:]), self.end]
        return [(change["time_ns"], end) for change, end in zip(changes, end_times)
                if change["task_id"]]

    def find_skipped_intervals(self) -> Iterator[tuple[int, int]]:
        """Yields half-open intervals of scheduled times whose ticks did not execute."""
        # The first tick is scheduled less than one period after the power-on.
        end = self.start + ((self.runs[0]["time_ns"] - self.start) % TICK_NS if self.runs else 0)
        for run in self.runs:
            if run["time_ns"] > end:
                yield end, run["time_ns"]
            end = get_run_end(run)
        if self.end - end >= TICK_NS:
            yield end, self.end - (self.end - end) % TICK_NS


def split_boots(events: list[Event], environment: Environment) -> list[Boot]:
    starts = [index for index, event in enumerate(events) if event["type"] == "power_on"]
    return [Boot(events[start:end], environment)
            for start, end in zip(starts, [*starts[1:], len(events)])]


def find_outages(events: list[Event], boot: Boot) -> list[Interval]:
    """Returns the robot's outages and roaming gaps; a gap can span boots."""
    return boot.environment.get_outages(boot.power_on, [
        (event["time_ns"], event["time_ns"] + event["duration_ns"])
        for event in events if event["type"] == "roaming_gap"])
