"""Checks the event feed in one site's HTTP record against docs/tasks.md."""

from collections.abc import Iterator

from history import Event, Finding
from recording_client import Call

FINAL_STATES = ("picked", "failed", "cancelled")


def list_entries(calls: list[Call], kind: str, key: str) -> list[Event]:
    return [entry for call in calls if (call.kind, call.status) == (kind, 200)
            for entry in call.response[key]]


def find_final_tasks(calls: list[Call]) -> dict[str, Event]:
    """Returns the newest successful read of each task."""
    return {call.subject: call.response for call in calls
            if (call.kind, call.status) == ("read", 200)}


def find_final_picks(calls: list[Call]) -> list[Event]:
    """Returns the last read of the pick feed from its start."""
    start = max((index for index, call in enumerate(calls)
                 if (call.kind, call.subject) == ("feed", 0)), default=0)
    return list_entries(calls[start:], "feed", "picks")


def get_event_key(event: Event) -> tuple[str, str, int]:
    return event["type"], event["task_id"], event["attempt"]


def check_final_events(calls: list[Call], events: list[Event],
                       states: tuple[str, ...]) -> Iterator[Finding]:
    """The final read takes the tasks, then `events`, and then the picks.

    Each task in one of `states` must have its event.
    """
    final_states: dict[str, str] = {}
    for sequence, event in enumerate(events, 1):
        if event["sequence"] != sequence:
            yield Finding("events.gap", f"expected sequence={sequence}, got {event}")
        if event["task_id"] in final_states and event["type"] != "alarm":
            yield Finding("events.after_final_state", str(event))
        if event["type"] in FINAL_STATES:
            final_states[event["task_id"]] = event["type"]
    for task_id, task in find_final_tasks(calls).items():
        if task["state"] in states and final_states.get(task_id) != task["state"]:
            yield Finding("events.state_missing", str(task))
    picked = [(event["task_id"], event["robot"]) for event in events if event["type"] == "picked"]
    picks = [(pick["task_id"], pick["robot"]) for pick in find_final_picks(calls)]
    if picked != picks[:len(picked)]:
        yield Finding("events.picks_differ", f"{len(picked)} events and {len(picks)} picks")


def check_events(calls: list[Call], is_upgraded: bool = False) -> Iterator[Finding]:
    """One consumer followed the feed with a stored cursor, until after the final read.

    From before an upgrade to ledger version 3, the feed has only the picks.
    """
    consumed, final = (list_entries(calls, kind, "events") for kind in ("events", "final_events"))
    yield from check_final_events(calls, final, ("picked",) if is_upgraded else FINAL_STATES)
    by_cursor: dict[str, Event] = {}
    for event in consumed + final:
        if get_event_key(by_cursor.setdefault(event["cursor"], event)) != get_event_key(event):
            yield Finding("events.cursor_reused", f"{by_cursor[event['cursor']]} {event}")
    consumed_keys = set(map(get_event_key, consumed))
    yield from (Finding("events.not_consumed", str(event)) for event in final
                if get_event_key(event) not in consumed_keys)
    is_restored = any(call.kind == "resume" for call in calls)
    if is_restored != any(event["type"] == "ledger_restored" for event in final):
        yield Finding("events.ledger_restored", f"is_restored={is_restored}")
    if not is_restored and consumed[:len(final)] != final:
        yield Finding("events.not_exactly_once", f"{len(consumed)} and {len(final)} events")
