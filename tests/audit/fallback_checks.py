"""The avoidable fallback of docs/reference/scenarios.md, and P4."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from operator import itemgetter

from boot import Boot
from environment import Environment
from history import (SECOND_NS, TICK_NS, Event, Finding, Interval, contains_time,
                     find_longest_gap, get_first_tick_time, get_last_tick_time, get_run_end,
                     get_start_time)

RECOVERY_LIMIT_NS = 2 * SECOND_NS


def count_ticks(boot: Boot, outages: list[Interval]) -> tuple[int, int]:
    """Returns the boot's ticks in the measured time, and the avoidable fallback among them."""
    environment = boot.environment
    grace = environment.grace_ns
    excuses = [(boot.start, boot.start + 2 * SECOND_NS),
               *((start + environment.horizon_ns - grace, end + grace) for start, end in outages),
               *((change["time_ns"], change["time_ns"] + grace)
                 for change in boot.events["scene_change"])]

    def clip_ticks(start: int, end: int) -> range:
        ticks = range(start, min(end, environment.phases["drain"]), TICK_NS)
        return ticks[bisect.bisect_left(ticks, environment.phases["measurement"]):]

    tick_count = 0
    fallback_times: list[int] = []
    for run in boot.runs:
        ticks = clip_ticks(run["time_ns"], get_run_end(run))
        tick_count += len(ticks)
        if boot.is_fallback(run):
            fallback_times.extend(get_first_tick_time(run) if time == run["time_ns"] else time
                                  for time in ticks)
    usable_chunks = sorted(find_usable_intervals(boot))
    for start, end in boot.find_skipped_intervals():
        ticks = clip_ticks(start, end)
        tick_count += len(ticks)
        first, last = (bisect.bisect(usable_chunks, (time,))
                       for time in (start - environment.horizon_ns, end))
        fallback_times.extend(time for time in ticks
                              if not contains_time(usable_chunks[first:last], time))
    return tick_count, sum(not contains_time(excuses, time) for time in fallback_times)


def find_usable_intervals(boot: Boot) -> Iterator[Interval]:
    """Yields the time in which each chunk that arrived before its start time could have run."""
    adoptions = {run["epoch"]: get_first_tick_time(run) for run in reversed(boot.chunk_runs)}
    for (sequence, epoch), chunk in boot.chunks.items():
        request = boot.requests.get(sequence)
        if request is None or request["epoch"] != epoch:
            continue
        if boot.is_timely(request, chunk) and not boot.is_fallback(chunk):
            yield get_start_time(request, chunk), min(
                request["time_ns"] + boot.environment.horizon_ns, boot.find_scene_end(request),
                *(time for later_epoch, time in adoptions.items() if later_epoch > epoch)) - 1


@dataclass
class FallbackPeriod:
    """A candidate breach of P4, which is decided once the demand of all robots is known."""

    robot: int
    recovery_time: float
    end: float
    suspensions: list[Interval]


def find_long_fallbacks(boot: Boot, outages: list[Interval]) -> Iterator[FallbackPeriod]:
    environment = boot.environment
    link_faults = outages + environment.get_link_faults(boot.power_on, "wifi_degrade")
    recoveries = [end for _, end in link_faults] + environment.get_brain_recovery_times()
    if boot.start >= environment.phases["measurement"]:
        recoveries.append(boot.start)
    observation_time = boot.start
    for run, next_run in zip(boot.runs, [*boot.runs[1:], None]):
        if not boot.is_fallback(run):
            observation_time = boot.requests.get(run["sequence"], run)["time_ns"]
        elif next_run is None or not boot.is_fallback(next_run):
            end = get_last_tick_time(run)
            start = min((time for time in recoveries if time >= observation_time), default=end)
            if end - start > RECOVERY_LIMIT_NS:
                yield FallbackPeriod(boot.power_on["robot"], start, end,
                                     [*link_faults, *find_missing_grants(boot, start, end)])


def find_missing_grants(boot: Boot, start: float, end: float) -> Iterator[Interval]:
    """Yields the intervals in which the robot needs a grant from a ledger without a quorum."""
    for segment in boot.environment.segments:
        if boot.power_on["site"] in segment.sites_with_quorum or not (
                segment.start < end and segment.end > start):
            continue
        requests, grants = ([event for event in boot.events[name]
                             if event["time_ns"] < min(segment.end, end)]
                            for name in ("request", "grant"))
        held: list[Event] = requests[-1:] + sorted(grants, key=itemgetter("epoch"))[-1:]
        if not any(segment.speeds.get(event["brain"]) == 1 for event in held):
            yield segment.start, segment.end


def find_overloads(powered_on: list[Interval], active: list[Interval],
                   environment: Environment) -> list[Interval]:
    """Returns the intervals in which the brains cannot carry the minimum demand.

    `powered_on` has one interval for each boot, and `active` one for each active period.
    """
    control = environment.scenario["control"]
    idle_rate_hz = control.get("min_idle_rate_hz", min(
        control["min_rate_hz"], 2 * SECOND_NS / environment.horizon_ns))
    if environment.scenario["policy"].get("idle") == "hold":
        idle_rate_hz = 0
    changes = sorted((time, step, state)
                     for state, intervals in (("powered_on", powered_on), ("active", active))
                     for start, end in intervals for time, step in ((start, 1), (end, -1)))
    overloads: list[Interval] = []
    counts: Counter[str] = Counter()
    for (start, step, state), (end, _, _) in itertools.pairwise(changes):
        counts[state] += step
        demand_hz = (counts["active"] * control["min_rate_hz"] +
                     (counts["powered_on"] - counts["active"]) * idle_rate_hz)
        overloads.extend(
            (max(start, segment.start), min(end, segment.end)) for segment in environment.segments
            if segment.start < end and start < segment.end and
            (not segment.speeds or
             demand_hz > sum(segment.speeds.values()) * environment.brain_capacity_hz))
    return overloads


def check_recovery(periods: list[FallbackPeriod], overloads: list[Interval]) -> Iterator[Finding]:
    for period in periods:
        gap = find_longest_gap(period.suspensions + overloads, period.recovery_time, period.end)
        if gap > RECOVERY_LIMIT_NS:
            yield Finding("P4.slow_recovery", f"robot={period.robot} is in fallback at "
                          f"time_ns={period.end}, {gap / SECOND_NS:.3f} s after a recovery")
