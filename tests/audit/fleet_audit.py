"""Loads the records of a run of camera arms, checks them, and counts what the run has exercised."""

import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import arm_checks
import operator_checks
from api_client import Call
from arm_checks import Arm
from client_checks import check_calls, check_final_read
from history import Event, Finding
from recording_client import load_calls

# A run without one of these has not tested its feature.
REQUIRED_COUNTS = ("picks", "video_chunks", "chunks_with_state", "joined_brain_chunks",
                   "operator_commands", "complete_rollouts", "purged_ids_submitted")


@dataclass
class FleetRecord:
    arms: list[Arm]
    # By site name.
    operator_calls: dict[str, list[Call]]
    client_calls: dict[str, list[Call]]
    # Each has `kind`, `start_ns`, `end_ns` and `suspends_p4`.
    faults: list[Event]


def load_events(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def load_fleet_record(directories: list[Path]) -> FleetRecord:
    def find_paths(pattern: str) -> list[Path]:
        return [path for directory in directories for path in sorted(directory.glob(pattern))]

    return FleetRecord(
        [Arm(site, int(robot), load_events(path)) for path in find_paths("arm-*.jsonl")
         for _, site, robot in [path.stem.split("-")]],
        load_calls(directories, "operator-"), load_calls(directories),
        [fault for path in find_paths("faults.jsonl") for fault in load_events(path)])


def check_fleet_record(record: FleetRecord) -> Iterator[Finding]:
    upgrade_end_ns = max((fault["end_ns"] for fault in record.faults if fault["kind"] == "upgrade"),
                         default=0)
    for site, calls in record.operator_calls.items():
        arms = [arm for arm in record.arms if arm.site == site]
        yield from operator_checks.check_statuses(calls, upgrade_end_ns)
        yield from operator_checks.check_tasks(calls)
        yield from operator_checks.check_feed(calls)
        yield from operator_checks.check_picks(calls, arms)
        yield from operator_checks.check_reported_versions(calls, arms)
        yield from operator_checks.check_stops(calls)
        for arm in arms:
            takeover_calls = [call for call in calls if call.subject == arm.robot_id]
            yield from arm_checks.check_chunks(arm)
            yield from arm_checks.check_takeovers(arm, takeover_calls)
            yield from arm_checks.check_recoveries(arm, takeover_calls, record.faults)
            yield from arm_checks.check_versions(arm, record.faults)
        if client_calls := record.client_calls.get(site):
            # The client's final read precedes the arms' last picks.
            feed = operator_checks.get_feed(calls)[:client_calls[-1].subject]
            moved_ids = {event["task_id"] for arm in arms for event in arm.events
                         if event.get("is_moved")}
            yield from check_calls(client_calls, {pick["sequence"]: pick for pick in feed},
                                   moved_ids)
            yield from check_final_read(client_calls)
    counts = count_coverage(record)
    yield from (Finding("run.not_exercised", name) for name in REQUIRED_COUNTS if not counts[name])


def count_coverage(record: FleetRecord) -> Counter[str]:
    counts = Counter({"faults": len(record.faults)})
    for arm in record.arms:
        counts.update(ticks=sum(event.get("tick_count", 0) for event in arm.events),
                      boots=len(arm.get_boots()), attempts=len(arm.get_attempt_runs()),
                      version_changes_in_attempts=len([*arm_checks.find_version_changes(arm)]))
        for run in {run["sequence"]: run for run in reversed(arm.get_chunk_runs())}.values():
            tags = run["tags"]
            counts.update(
                chunks=1, untagged_chunks=not tags, chunks_with_state="state_robot" in tags,
                video_chunks="brain" in tags and run["encoding"] == "INTER_FRAME",
                # Listed brains have small ids, and those that join draw theirs.
                joined_brain_chunks=tags.get("brain", 0) > 1000,
                second_radio_chunks=run.get("interface") == "wwan0",
                operator_commands="operator" in tags)
    rollout_states = set()
    for calls in record.operator_calls.values():
        counts.update(http_calls=len(calls), picks=len(operator_checks.get_feed(calls)))
        counts["takeovers"] += sum(call.kind.endswith("takeover") and call.status == 200
                                   for call in calls)
        for task_calls in operator_checks.group_task_calls(calls).values():
            counts["purged_ids_submitted"] += any(call.status == 404 for call in task_calls)
        rollout_states |= {(rollout["id"], rollout["state"])
                           for rollout in operator_checks.get_rollouts(calls)}
    counts.update(f"{state}_rollouts" for _, state in rollout_states
                  if state in ("complete", "rolled_back"))
    counts["http_calls"] += sum(map(len, record.client_calls.values()))
    return counts
