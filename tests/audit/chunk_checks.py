"""P1, P2, P6 and P7, which each robot's own events decide, joint limits, and P5's late chunks."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from operator import itemgetter

from boot import Boot
from history import (SECOND_NS, Event, Finding, contains_time, get_first_tick_time,
                     get_last_tick_time, get_run_end, get_start_time)


def check_chunk_runs(boot: Boot) -> Iterator[Finding]:
    # By sequence, the run before that chunk's first.
    previous_runs = {run["sequence"]: previous_run
                     for run, previous_run in itertools.pairwise(reversed(boot.runs))}
    for run in boot.chunk_runs:
        request = boot.requests.get(run["sequence"])
        chunk = boot.chunks.get((run["sequence"], run["epoch"]))
        if request is None or request["epoch"] != run["epoch"]:
            yield Finding("P1.unrequested", str(run))
            continue
        first_time, last_time = get_first_tick_time(run), get_last_tick_time(run)
        start_time = get_start_time(request, chunk or {})
        if chunk is None or chunk["time_ns"] > first_time:
            yield Finding("P1.not_arrived", f"{run} {chunk}")
        elif chunk["time_ns"] > start_time:
            yield Finding("P7.late_chunk", f"{run} {request} {chunk}")
        elif run["sequence"] in previous_runs and get_last_tick_time(
                previous_runs[run["sequence"]]) >= max(start_time, chunk["time_ns"] + 1):
            yield Finding("P2.after_start", f"{run} {request} {chunk}")
        if last_time > request["time_ns"] + boot.environment.horizon_ns:
            yield Finding("P1.expired", f"{run} {request}")
        if first_time < start_time:
            yield Finding("P2.before_start", f"{run} {request}")
        if last_time >= boot.find_scene_end(request):
            yield Finding("P7.old_scene", f"{run} {request}")


def check_motion(boot: Boot) -> Iterator[Finding]:
    """Every command respects the joints' limits; see docs/guides/robot_integration.md."""
    for motion in boot.events["motion"]:
        if max(motion["position_jump_ratio"], motion["acceleration_ratio"]) > 1 + 1e-6:
            yield Finding("robot.joint_limit", str(motion))


def check_order(boots: list[Boot]) -> Iterator[Finding]:
    for earlier, later in itertools.pairwise(run for boot in boots for run in boot.chunk_runs):
        if later["epoch"] < earlier["epoch"]:
            yield Finding("P1.fenced_epoch", f"{earlier} {later}")
        if later["sequence"] < earlier["sequence"]:
            yield Finding("P2.run_order", f"{earlier} {later}")
    requests = (request for boot in boots for request in boot.events["request"])
    for earlier, later in itertools.pairwise(requests):
        if later["sequence"] <= earlier["sequence"]:
            yield Finding("P2.request_order", f"{earlier} {later}")


def check_ownership(events: list[Event]) -> Iterator[Finding]:
    """With epochs that never decrease, one brain per epoch implies that no owners interleave."""
    owners: dict[int, int] = {}
    for event in events:
        if event["type"] in ("grant", "request") or event.get("is_chunk"):
            if owners.setdefault(event["epoch"], event["brain"]) != event["brain"]:
                yield Finding("P6.two_brains", f"{event} brain={owners[event['epoch']]}")


def check_pictures(events: list[Event]) -> Iterator[Finding]:
    """A chunk for a video frame needs a picture whose chain of references ends at a key frame."""
    references = {event["sequence"]: event["reference_sequence"]
                  for event in events if event["type"] == "frame"}
    # The (process, sequence) and the (brain, sequence) of each correct picture.
    process_pictures, brain_pictures = set(), set()
    # A reference precedes its frame. The clocks of a brain and a robot need not agree.
    for picture in sorted((event for event in events if event["type"] == "picture"),
                          key=itemgetter("sequence")):
        reference = picture["reference_sequence"]
        if reference == references.get(picture["sequence"]) and (
                not reference or (picture["process"], reference) in process_pictures):
            process_pictures.add((picture["process"], picture["sequence"]))
            brain_pictures.add((picture["brain"], picture["sequence"]))
    for event in events:
        if event.get("is_chunk") and not event["is_hold"] and event["sequence"] in references and (
                (event["brain"], event["sequence"]) not in brain_pictures):
            yield Finding("P7.undecoded_reference", str(event))


class LateChunkCounter:
    """Counts chunks per brain and 5 s window, over all robots."""

    def __init__(self) -> None:
        self._counts: dict[tuple[int, int], Counter[bool]] = defaultdict(Counter)

    def add_boot(self, boot: Boot) -> None:
        degradations = boot.environment.get_link_faults(boot.power_on, "wifi_degrade")
        stalls = [*boot.find_skipped_intervals(),
                  *((run["time_ns"], get_run_end(run)) for run in boot.runs if run["late_count"])]
        for (sequence, _), chunk in boot.chunks.items():
            request = boot.requests.get(sequence)
            if request is None or contains_time(degradations, request["time_ns"]):
                continue
            is_late = not boot.is_timely(request, chunk)
            if not (is_late and any(start <= chunk["time_ns"] and end >= request["time_ns"]
                                    for start, end in [*stalls, *degradations])):
                self._counts[chunk["brain"], chunk["time_ns"] // (5 * SECOND_NS)][is_late] += 1

    def check_windows(self) -> Iterator[Finding]:
        for (brain, window), counts in self._counts.items():
            if counts.total() >= 100 and counts[True] > 10 + counts.total() / 20:
                yield Finding("P5.late_chunks", f"brain={brain} time_s={5 * window}: "
                                                f"{counts[True]} of {counts.total()} are late")
