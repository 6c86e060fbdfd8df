"""The fleet mode passes on a small cluster, and each of its checks rejects a mutated record."""

import pickle
from collections.abc import Callable
from pathlib import Path

import pytest

from arm_checks import ArmBoot
from cluster import BINARY_DIRECTORY
from event_checks import find_final_picks, find_final_tasks, list_entries
from fleet_checks import FleetRecord, check_fleet, load_fleet_record
from fleet_run import run_fleet
from history import Event
from recording_client import Call
from run_audit import AUDIT_DIRECTORY, audit_run, remove_timing_findings

if not list(BINARY_DIRECTORY.glob("../python/fleetbrain/*.so")):
    pytest.skip("sanitizer builds have no Python SDK", allow_module_level=True)


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("fleet") / "run"
    run_fleet(AUDIT_DIRECTORY / "plans/short.toml", directory, seed=31337)
    return directory


@pytest.fixture(scope="module")
def pickled_record(output_directory: Path) -> bytes:
    return pickle.dumps(load_fleet_record([output_directory]))


def find_pick(record: FleetRecord) -> Event:
    return find_final_picks(record.calls["dock"])[0]


def find_move(record: FleetRecord) -> tuple[ArmBoot, Event]:
    """Returns the move of the first pick, and its boot."""
    return next((boot, move) for boot in record.boots for move in boot.events["move"]
                if boot.group.site == "dock" and move["attempt"][0] == find_pick(record)["task_id"])


def list_runs(record: FleetRecord) -> list[Event]:
    """Returns the runs with outputs of the first pick's attempt."""
    boot, move = find_move(record)
    return [run for run in boot.events["run"]
            if run["attempt"] == move["attempt"] and run["outputs"]]


def change_outputs(record: FleetRecord, **changes: float) -> None:
    list_runs(record)[-1]["outputs"].update(changes)


def repeat_move(record: FleetRecord, event_type: str) -> None:
    boot, move = find_move(record)
    boot.events[event_type].append(move | {"time_s": move["time_s"] + 1})


def change_task(record: FleetRecord, task_id: str = "", **changes: object) -> None:
    find_final_tasks(record.calls["dock"])[task_id or find_pick(record)["task_id"]].update(changes)


def list_calls(record: FleetRecord, kind: str, site: str = "dock") -> list[Call]:
    return [call for call in record.calls[site] if call.kind == kind]


def remove_calls(record: FleetRecord, kind: str, site: str = "dock") -> None:
    record.calls[site] = [call for call in record.calls[site] if call.kind != kind]


def find_event(record: FleetRecord, kind: str = "final_events") -> Event:
    return next(event for event in list_entries(record.calls["dock"], kind, "events")
                if event["type"] == "picked")


def repeat_event(record: FleetRecord, kind: str) -> None:
    events = next(call.response["events"] for call in list_calls(record, kind)
                  if call.status == 200 and call.response["events"])
    events += [event | {"type": "failed", "cursor": f"copy-{event['cursor']}"} for event in events]


def remove_outputs(record: FleetRecord) -> None:
    for boot in record.boots:
        for run in boot.events["run"]:
            run["outputs"] = {}


def change_version(record: FleetRecord) -> None:
    list_runs(record)[0]["outputs"]["version"] = 99


def require_label(record: FleetRecord) -> None:
    for call in list_calls(record, "submit"):
        call.request["labels"] = ["zone=none"]


def postpone_resume(record: FleetRecord) -> None:
    """Also assigns a task ten minutes after the real resume, which is after any stall."""
    calls = list_calls(record, "resume", "freezer")
    boot = next(boot for boot in record.boots if boot.group.site == "freezer")
    boot.events["step"].append({
        "state": "ASSIGNED", "attempt": ["bad-0", 1],
        "time_s": calls[0].start_unix_s + 600 - boot.unix_offset_s})
    for call in calls:
        call.start_unix_s += 1200


def remove_chunks(record: FleetRecord, first: int, last: int | None) -> None:
    """Robot 0 of the dock runs only the chunks outside [first, last), on a punctual host."""
    for boot in record.boots:
        if (boot.group.site, boot.robot) == ("dock", 0):
            boot.stalls.clear()
            for run in boot.list_chunk_runs()[first:last]:
                run.update(sequence=0, outputs={})


def interrupt_bystander(record: FleetRecord) -> None:
    """The bad inputs last from before the first chunk, and the arm holds no bad task."""
    remove_chunks(record, 1, -1)
    record.boots[0].events["step"].clear()
    next(boot for boot in record.boots if boot.events["effect"]).events["effect"][0]["time_s"] = 0


def quarantine_robot(record: FleetRecord) -> None:
    next(call for call in list_calls(record, "quarantined")
         if call.status == 200).response["robots"].append({"id": 0})


MUTATIONS: dict[str, Callable[[FleetRecord], object]] = {
    "P1.arm_expired": lambda record: list_runs(record)[0].update(
        last_s=list_runs(record)[0]["first_s"] + 1.5),
    "P2.arm_order": lambda record: list_runs(record)[0].update(epoch=2**63),
    "P3.closing_without_permit": lambda record: find_move(record)[0].events["step"].clear(),
    "P3.closing_after_move": lambda record: repeat_move(record, "closing"),
    "P3.moved_twice": lambda record: repeat_move(record, "move"),
    "P3.pick_without_move": lambda record: find_move(record)[0].events["move"].clear(),
    "P3.move_not_counted": lambda record: change_task(record, state="queued"),
    "P3.assigned_before_resume": postpone_resume,
    "P4.no_return": lambda record: remove_chunks(record, 0, None),
    "P5.fleet_task_lost": lambda record: remove_calls(record, "read"),
    "P7.arm_old_scene": lambda record: list_runs(record)[0].update(scene=99),
    "P8.bad_task_not_failed": lambda record: change_task(record, "bad-0", state="queued"),
    "P8.sound_task_failed": lambda record: change_task(record, state="failed",
                                                       failure_reason="policy_refused"),
    "P8.not_quarantined": lambda record: remove_calls(record, "quarantined"),
    "P8.sound_robot_quarantined": quarantine_robot,
    "P8.failed_batches": lambda record: record.failures.extend(record.failures[:1] * 2),
    "P8.bystander_fallback": interrupt_bystander,
    "P9.version_changed": change_version,
    "P9.wrong_model_version": lambda record: find_pick(record).update(model_version="other"),
    "pools.wrong_pool": lambda record: change_outputs(record, pool=0),
    "labels.wrong_robot": require_label,
    "outputs.missing": remove_outputs,
    "outputs.of_another_chunk": lambda record: change_outputs(record, robot=99),
    "outputs.of_another_attempt": lambda record: change_outputs(record, attempt=0),
    "state.foreign": lambda record: change_outputs(record, state_sequence=0, state_is_intact=0),
    "state.lost": lambda record: list_runs(record)[-1]["outputs"].pop("state_sequence"),
    "events.gap": lambda record: find_event(record).update(sequence=0),
    "events.after_final_state": lambda record: repeat_event(record, "final_events"),
    "events.state_missing": lambda record: find_event(record).update(type="attempt_failed"),
    "events.picks_differ": lambda record: find_event(record).update(robot=99),
    "events.cursor_reused": lambda record: find_event(record, "events").update(attempt=99),
    "events.not_consumed": lambda record: remove_calls(record, "events", "freezer"),
    "events.not_exactly_once": lambda record: repeat_event(record, "events"),
    "events.ledger_restored": lambda record: remove_calls(record, "final_events", "freezer"),
    "events.wrong_result": lambda record: find_event(record).update(result=None),
    "run.no_hold": lambda record: remove_calls(record, "status", "freezer"),
}


def test_fleet_has_no_finding(output_directory: Path) -> None:
    assert remove_timing_findings(audit_run([output_directory])) == []


@pytest.mark.parametrize("check", MUTATIONS)
def test_check_rejects_mutation(pickled_record: bytes, check: str) -> None:
    record = pickle.loads(pickled_record)
    MUTATIONS[check](record)
    assert check in {finding.check for finding in check_fleet(record)}
