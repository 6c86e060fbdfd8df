"""Checks the record of one site's RecordingClient against docs/reference/api.md.

Each task, and the feed, only moves forward through totally ordered versions. Reads are therefore
linearizable only if none returns a version below one that a finished call had already shown.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from api_client import Call
from history import Event, Finding

EXPECTED_STATUSES = {"submit": (200, 201, 409, 429), "cancel": (200, 404, 409),
                     "read": (200, 404), "feed": (200,), "counts": (200,)}
# docs/reference/api.md: a write without an Idempotency-Key gets 429 if it has waited unread for
# this time.
MAX_UNREAD_TIME_NS = 1_000_000_000
# The order within one attempt. `queued` carries the number of the attempt that it follows.
OPEN_STATES = ("assigned", "started", "in_doubt", "queued")
MISSING_VERSION = -1
CLOSED_VERSION = 2**80


@dataclass
class Observation:
    """At some time during `call`, the version was within [lowest, highest]."""

    call: Call
    lowest: float
    highest: float


def find_stale_observations(observations: list[Observation]) -> Iterator[Observation]:
    ordered = sorted(observations, key=lambda observation: observation.call.end_ns)
    end_times = [observation.call.end_ns for observation in ordered]
    maxima = list(itertools.accumulate((item.lowest for item in ordered), max, initial=-math.inf))
    return (item for item in ordered
            if item.highest < maxima[bisect.bisect_left(end_times, item.call.start_ns)])


def observe_task(call: Call) -> Observation:
    if call.status == 404:
        return Observation(call, MISSING_VERSION, MISSING_VERSION)
    if call.status == 409:
        return Observation(call, 0, CLOSED_VERSION)
    if call.response["state"] not in OPEN_STATES:
        return Observation(call, CLOSED_VERSION, CLOSED_VERSION)
    if call.kind == "submit":
        return Observation(call, 0, CLOSED_VERSION - 1)
    version = call.response["attempt"] * 4 + OPEN_STATES.index(call.response["state"])
    return Observation(call, version, version)


def check_task(calls: list[Call], feed_calls: list[Call], is_grasped: bool) -> Iterator[str]:
    """`feed_calls` are the pages that listed the task."""
    answered = [call for call in calls if call.status in (200, 201, 404, 409)]
    observations = [*map(observe_task, answered),
                    *(Observation(call, CLOSED_VERSION, CLOSED_VERSION) for call in feed_calls)]
    for stale in find_stale_observations(observations):
        yield "P5.api_task_lost" if stale.highest == MISSING_VERSION else "api.stale_task"
    successes = [call for call in answered if call.status < 300]
    if sum(call.status == 201 for call in successes) > 1:
        yield "P5.api_created_twice"
    payloads = [(call.request or call.response)["payload"] for call in successes]
    conflicts = [call.request["payload"] for call in answered
                 if (call.kind, call.status) == ("submit", 409)]
    if any(payload != payloads[0] or payload in conflicts for payload in payloads):
        yield "api.two_contents"
    closed_states = {call.response["state"] for call in successes}.difference(OPEN_STATES)
    if len(closed_states | ({"picked"} if feed_calls else set())) > 1:
        yield "api.two_outcomes"
    if "cancelled" in closed_states and is_grasped:
        yield "api.cancelled_but_executed"
    for kind, has_effect in (("submit", bool(successes)), ("cancel", "cancelled" in closed_states)):
        # docs/reference/api.md: a request that got 429 has changed nothing.
        statuses = {call.status for call in calls if call.kind == kind}
        if has_effect and 429 in statuses and statuses.isdisjoint((0, 200, 201, 503)):
            yield "api.refused_but_applied"


def observe_feed_length(call: Call) -> Observation:
    if call.kind == "counts":
        length = sum(day["picked"] for day in call.response["days"])
        return Observation(call, length, length)
    if call.kind != "feed":
        return Observation(call, call.response.get("pick_sequence") or 0, math.inf)
    length = call.subject + len(call.response["picks"])
    return Observation(call, length, math.inf if call.response["picks"] else length)


def check_feed(successes: list[Call], history_feed: dict[int, Event]) -> Iterator[Finding]:
    feed: dict[int, Event] = {}
    for call in successes:
        for sequence, pick in enumerate(call.response.get("picks", ()), 1):
            if pick["sequence"] != call.subject + sequence:
                yield Finding("P3.api_feed_gap", f"after={call.subject} {pick}")
            if feed.setdefault(pick["sequence"], pick) != pick:
                yield Finding("P3.api_feed_changed", f"{feed[pick['sequence']]} {pick}")
    for task_id, count in Counter(pick["task_id"] for pick in feed.values()).items():
        if count > 1:
            yield Finding("P3.api_counted_twice", f"task_id={task_id}")
    expected_ids = [(position, entry["task_id"]) for position, entry in history_feed.items()] + [
        (call.response["pick_sequence"], call.subject) for call in successes
        if call.response.get("pick_sequence")]
    for sequence, task_id in expected_ids:
        if feed.get(sequence, {}).get("task_id") != task_id:
            yield Finding("P3.api_pick_lost", f"sequence={sequence} task_id={task_id}")
    for stale in find_stale_observations([observe_feed_length(call) for call in successes]):
        yield Finding("api.stale_feed", str(stale))


def is_late_cancellation(call: Call) -> bool:
    return (call.kind == "cancel" and call.status == 429
            and call.end_ns - call.start_ns > MAX_UNREAD_TIME_NS
            and call.response["detail"] == "this server read the request too late")


def check_calls(calls: list[Call], history_feed: dict[int, Event],
                grasped_task_ids: set[str]) -> Iterator[Finding]:
    task_calls: dict[str, list[Call]] = defaultdict(list)
    feed_calls: dict[str, list[Call]] = defaultdict(list)
    for call in calls:
        if call.status not in (0, 503, *EXPECTED_STATUSES[call.kind]) and (
                not is_late_cancellation(call)):
            yield Finding("api.unexpected_status", str(call))
        elif isinstance(call.subject, str):
            task_calls[call.subject].append(call)
        elif call.status == 200:
            for pick in call.response.get("picks", ()):
                feed_calls[pick["task_id"]].append(call)
    for task_id, own_calls in task_calls.items():
        for check in check_task(own_calls, feed_calls[task_id], task_id in grasped_task_ids):
            yield Finding(check, f"task_id={task_id}")
    yield from check_feed([call for call in calls if call.status == 200], history_feed)


def check_final_read(calls: list[Call]) -> Iterator[Finding]:
    """The final read ends with an empty page of the feed. Without it, losses can go unnoticed."""
    if not calls or (calls[-1].kind, calls[-1].status) != ("feed", 200) or (
            calls[-1].response["picks"]):
        yield Finding("run.no_final_read", f"the last call is {calls[-1:]}")
