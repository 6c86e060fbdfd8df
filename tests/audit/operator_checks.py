"""Checks one site's record of recording_operator.py against the grasps of that site's arms."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from api_client import Call
from arm_checks import Arm
from history import Event, Finding
from recording_operator import OPEN_TASK
from site_checks import JOURNAL_SYNC_TICK_COUNT

# A site refuses purges, rollouts and takeovers with 409 until its upgrade.
EXPECTED_STATUSES = {
    "submit": (200, 201, 409), "read": (200, 404), "feed": (200,), "counts": (200,),
    "expired": (200, 409), "purge": (200, 409), "model": (200,), "rollback": (200,),
    "rollout": (200, 409), "takeover": (200, 409), "step": (200,),
    "second_takeover": (409,), "forced_takeover": (200,), "displaced_step": (409,),
    "release": (200,), "ended_takeover": (409,)}
CLOSED_STATES = ("picked", "failed", "cancelled")


def check_statuses(calls: list[Call], upgrade_end_ns: int) -> Iterator[Finding]:
    for call in calls:
        if (call.is_answered() and call.status not in EXPECTED_STATUSES[call.kind]) or (
                call.is_unsupported() and call.start_ns > upgrade_end_ns):
            yield Finding(f"api.{call.kind}_status", str(call))


def get_feed(calls: list[Call]) -> list[Event]:
    return [pick for call in calls if (call.kind, call.status) == ("feed", 200)
            for pick in call.response["picks"]]


def check_task(calls: list[Call], archived: list[Event], purge_time_ns: float) -> Iterator[str]:
    """`calls` are one id's answered submissions and reads, in order. The first one creates it."""
    creation, *later_calls = calls
    for call in later_calls:
        if call.status == 201:
            yield "purge.id_accepted_again"
        elif call.kind == "submit" and (call.status == 409) != (call.request != creation.request):
            yield "purge.content_forgotten"
        elif call.status == 404 and call.end_ns < purge_time_ns:
            yield "P5.operator_task_lost"
    states = [call.response["state"] for call in calls if call.status < 300]
    closed_states = {*(task["state"] for task in archived), *states}.intersection(CLOSED_STATES)
    if closed_states and closed_states != set(states[-1:]):
        yield "purge.state_changed"


def group_task_calls(calls: list[Call]) -> dict[str, list[Call]]:
    task_calls = defaultdict(list)
    for call in calls:
        if call.kind in ("submit", "read") and call.is_answered():
            task_calls[call.subject].append(call)
    return task_calls


def check_tasks(calls: list[Call]) -> Iterator[Finding]:
    archive: dict[str, list[Event]] = defaultdict(list)
    purge_times: dict[str, int] = {}
    for call in calls:
        if (call.kind, call.status) == ("expired", 200):
            for task in call.response["tasks"]:
                archive[task["id"]].append(task)
        elif call.kind == "purge":
            for task_id in set(call.request["ids"]) - {OPEN_TASK["id"]}:
                purge_times.setdefault(task_id, call.start_ns)
    for task_id, task_calls in group_task_calls(calls).items():
        for check in check_task(task_calls, archive[task_id], purge_times.get(task_id, math.inf)):
            yield Finding(check, f"task_id={task_id} {task_calls}")


def check_feed(calls: list[Call]) -> Iterator[Finding]:
    feed = get_feed(calls)
    if [pick["sequence"] for pick in feed] != list(range(1, len(feed) + 1)):
        yield Finding("P3.operator_feed_gap", f"{len(feed)} picks, the last: {feed[-1]}")
    for task_id, count in Counter(pick["task_id"] for pick in feed).items():
        if count > 1:
            yield Finding("P3.operator_counted_twice", f"task_id={task_id}")
    if (calls[-1].kind, calls[-1].status) != ("counts", 200):
        yield Finding("run.no_final_read", f"the last call is {calls[-1]}")
    elif (count := sum(day["picked"] for day in calls[-1].response["days"])) != len(feed):
        yield Finding("P3.operator_wrong_count", f"counts={count}, feed={len(feed)}")


def find_journaled_picks(arm: Arm) -> Iterator[Event]:
    """Yields each reported pick after which the boot lasted long enough to sync its journal."""
    for boot in arm.get_boots():
        later_tick_count = 0
        for event in reversed(boot):
            later_tick_count += event.get("tick_count", 0)
            if event["type"] == "outcome" and event["is_moved"] and (
                    later_tick_count >= JOURNAL_SYNC_TICK_COUNT):
                yield event


def check_picks(calls: list[Call], arms: list[Arm]) -> Iterator[Finding]:
    """No arm loses its journal, and no operator resolves a task, so no excuse needs either."""
    feed = {pick["task_id"]: pick for pick in get_feed(calls)}
    final_states = {task_id: call.response["state"]
                    for task_id, task_calls in group_task_calls(calls).items()
                    for call in task_calls if call.status < 300}
    grasps: dict[str, list[Event]] = defaultdict(list)
    for arm in arms:
        for event in arm.events:
            if event["type"] == "grasp":
                grasps[event["task_id"]].append(event | {"robot": arm.robot_id})
        for outcome in find_journaled_picks(arm):
            if outcome["task_id"] not in feed:
                yield Finding("P3.arm_pick_lost", f"robot={arm.robot_id} {outcome}")
    for task_id in {*grasps, *feed, *final_states}:
        attempts = [grasp["attempt"] for grasp in grasps[task_id]]
        moves = [(grasp["robot"], grasp["attempt"]) for grasp in grasps[task_id]
                 if grasp["is_moved"]]
        pick, state = feed.get(task_id), final_states.get(task_id)
        for check, has_failed in {
                "P3.arm_permit_reused": len(set(attempts)) < len(attempts),
                "P3.arm_executed_twice": any(attempt < max(attempts) for _, attempt in moves),
                "P3.arm_saved_without_pick": pick and (pick["robot"], pick["attempt"]) not in moves,
                "P3.arm_item_unaccounted": moves and state not in (None, "picked", "in_doubt"),
                "P3.operator_state_against_feed": state and (state == "picked") != bool(pick),
        }.items():
            if has_failed:
                yield Finding(check, f"{task_id} state={state} {pick} {grasps[task_id]}")


def get_rollouts(calls: list[Call]) -> list[Event]:
    return [call.response["rollout"] for call in calls
            if (call.kind, call.status) == ("model", 200) and call.response["rollout"]]


def check_stops(calls: list[Call]) -> Iterator[Finding]:
    """All versions run the same code, so only the operator has a reason to stop one."""
    for reason in {rollout["stop_reason"] for rollout in get_rollouts(calls)}:
        if reason and "an operator" not in reason:
            yield Finding("rollout.good_version_stopped", reason)


def check_reported_versions(calls: list[Call], arms: list[Arm]) -> Iterator[Finding]:
    """An attempt's `model_versions` are the first and the last version that its arm has run."""
    attempt_runs = {key: runs for arm in arms for key, runs in arm.get_attempt_runs().items()}
    for call in (call for call in calls if (call.kind, call.status) == ("read", 200)):
        for attempt in call.response["attempts"]:
            versions = {f"v{run['tags']['version']}"
                        for run in attempt_runs.get((call.subject, attempt["attempt"]), ())}
            reported = attempt.get("model_versions", [])
            if len(reported) == 1 and versions - {*reported}:
                yield Finding("rollout.wrong_version", f"{call.subject} {attempt} ran {versions}")
