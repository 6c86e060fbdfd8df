"""A short run of camera arms passes, and each check of its record rejects a mutation."""

import pickle
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np
import pytest

from api_client import Call
from arm_checks import MAX_IMAGE_ERROR
from cluster import BINARY_DIRECTORY
from fleet_audit import FleetRecord, check_fleet_record, load_fleet_record
from history import SECOND_NS, Event
from operator_checks import EXPECTED_STATUSES, get_feed, get_rollouts, group_task_calls
from recording_operator import OPEN_TASK, PURGED_SITE
from run_audit import run_fleet, select_test_findings
from tagged_frames import measure_image_error, render_frame

if not list(BINARY_DIRECTORY.glob("../python/fleetbrain/*.so")):
    pytest.skip("sanitizer builds have no Python SDK", allow_module_level=True)


@pytest.fixture(scope="module")
def pickled_record(tmp_path_factory: pytest.TempPathFactory) -> bytes:
    output = tmp_path_factory.mktemp("fleet") / "run"
    run_fleet(output, 31337, "--arms-per-site", 6, "--rounds", 0, "--max-gap-s", 2)
    return pickle.dumps(load_fleet_record([output]))


def find_runs(record: FleetRecord, tag: str = "state_robot") -> list[Event]:
    """Returns the runs with that tag, of the arm that has the most."""
    return max(([run for run in arm.get_chunk_runs() if tag in run["tags"]] for arm in record.arms),
               key=len)


def change_tags(**tags: int) -> Callable[[FleetRecord], None]:
    return lambda record: find_runs(record)[-1]["tags"].update(tags)


def delay_last_tick(record: FleetRecord) -> None:
    find_runs(record)[-1]["last_time_ns"] += SECOND_NS


def stay_in_fallback(record: FleetRecord) -> None:
    run = find_runs(record)[-1]
    run.update(sequence=0, last_time_ns=run["last_time_ns"] + 1000 * SECOND_NS)


def mix_versions(record: FleetRecord) -> None:
    record.faults.clear()
    for arm in record.arms:
        for runs in arm.get_attempt_runs().values():
            runs[-1]["tags"]["version"] = 99


def assign_tasks_in_takeover(record: FleetRecord) -> None:
    for index, run in enumerate(find_runs(record, "operator")):
        run["task_id"] = str(index)


def run_policy_in_takeover(record: FleetRecord) -> None:
    find_runs(record, "operator")[0]["tags"] = find_runs(record)[0]["tags"]


def get_calls(record: FleetRecord) -> list[Call]:
    return record.operator_calls[PURGED_SITE]


def find_purged_calls(record: FleetRecord) -> list[Call]:
    """Returns the calls about one purged task. The last is its final submission."""
    return next(calls for calls in group_task_calls(get_calls(record)).values()
                if any(call.status == 404 for call in calls)
                and calls[-1].response["state"] == "picked")


def set_status(call: Call, status: int) -> None:
    call.status = status


def find_pick_event(record: FleetRecord, event_type: str) -> tuple[list[Event], Event]:
    """Returns the events of the arm that has picked find_purged_calls's task, and one of them."""
    return next((arm.events, event) for arm in record.arms if arm.site == PURGED_SITE
                for event in arm.events if event["type"] == event_type and event["is_moved"]
                and event["task_id"] == find_purged_calls(record)[0].subject)


def repeat_grasp(record: FleetRecord, **changes: Any) -> None:
    events, grasp = find_pick_event(record, "grasp")
    events.append(grasp | changes)


def requeue_picked_task(record: FleetRecord) -> None:
    find_purged_calls(record)[-1].response["state"] = "queued"


def lose_picks(record: FleetRecord) -> None:
    for pick in get_feed(get_calls(record)):
        pick["task_id"] = "other"


def forget_request(record: FleetRecord) -> None:
    get_calls(record).insert(0, replace(
        get_calls(record)[-1], kind="model", status=404, response={"detail": "path is unknown"}))


MUTATIONS: dict[str, Callable[[FleetRecord], object]] = {
    "P1.arm_foreign_chunk": change_tags(label_robot=999),
    "P1.arm_expired": delay_last_tick,
    "P1.arm_outlasted_horizon": delay_last_tick,
    "P2.arm_order": lambda record: find_runs(record)[-1].update(sequence=1),
    "P2.arm_foreign_outputs": change_tags(attempt=-2),
    "P2.arm_foreign_state": change_tags(state_version=99),
    "P3.arm_pick_lost": lose_picks,
    "P3.arm_permit_reused": repeat_grasp,
    "P3.arm_executed_twice": lambda record: repeat_grasp(record, attempt=99),
    "P3.arm_saved_without_pick": lambda record: find_pick_event(record, "grasp")[1].update(
        is_moved=False),
    "P3.arm_item_unaccounted": requeue_picked_task,
    "P3.operator_state_against_feed": requeue_picked_task,
    "P3.operator_feed_gap": lambda record: get_feed(get_calls(record))[0].update(sequence=2),
    "P3.operator_counted_twice": lose_picks,
    "P3.operator_wrong_count": lambda record: get_calls(record)[-1].response["days"].append(
        {"picked": 1}),
    "P3.api_pick_lost": lambda record: get_feed(record.operator_calls["dock"])[0].update(
        task_id="other"),
    "P4.arm_slow_recovery": stay_in_fallback,
    "P5.operator_task_lost": lambda record: set_status(
        group_task_calls(get_calls(record))[str(OPEN_TASK["id"])][-1], 404),
    "P6.arm_two_owners": lambda record: find_runs(record, "operator")[0].update(
        epoch=find_runs(record, "operator")[1]["epoch"], tags={"operator": 0}),
    "P6.takeover_foreign_command": lambda record: find_runs(record, "operator")[0]["tags"].update(
        operator=0),
    "P6.takeover_policy_ran": run_policy_in_takeover,
    "P7.arm_old_scene": change_tags(scene=-1),
    "P7.arm_wrong_picture": change_tags(image_error=MAX_IMAGE_ERROR),
    "takeover.new_task": assign_tasks_in_takeover,
    "rollout.mixed_attempt": mix_versions,
    "rollout.wrong_version": mix_versions,
    "rollout.good_version_stopped": lambda record: get_rollouts(get_calls(record))[0].update(
        stop_reason="version v2 takes 96% longer for a pick"),
    "purge.id_accepted_again": lambda record: set_status(find_purged_calls(record)[-1], 201),
    "purge.content_forgotten": lambda record: find_purged_calls(record)[-1].request.update(
        payload=None),
    "purge.state_changed": requeue_picked_task,
    "api.model_status": forget_request,
    "run.no_final_read": lambda record: get_calls(record).pop(),
    "run.not_exercised": lambda record: record.arms.clear(),
}


def find_failed_checks(record: FleetRecord) -> set[str]:
    return {finding.check for finding in check_fleet_record(record)}


def test_fleet_has_no_finding(pickled_record: bytes) -> None:
    assert select_test_findings([*check_fleet_record(pickle.loads(pickled_record))]) == []


@pytest.mark.parametrize("check", MUTATIONS)
def test_check_rejects_mutation(pickled_record: bytes, check: str) -> None:
    record = pickle.loads(pickled_record)
    MUTATIONS[check](record)
    assert check in find_failed_checks(record)


def test_each_kind_of_call_rejects_a_status(pickled_record: bytes) -> None:
    """A success is wrong for a request that must be refused, such as a second takeover."""
    record = pickle.loads(pickled_record)
    get_calls(record)[:0] = [
        Call(kind, None, {"ids": []}, 0, 0, 500 if 200 in statuses else 200, {})
        for kind, statuses in EXPECTED_STATUSES.items()]
    assert {f"api.{kind}_status" for kind in EXPECTED_STATUSES} <= find_failed_checks(record)


def test_image_of_another_frame_or_arm_has_an_error() -> None:
    image = render_frame(robot_key=1, frame_index=100)
    assert measure_image_error(image, 1, 100) == 0
    errors = np.array([measure_image_error(image, *key) for key in ((1, 98), (1, 102), (2, 100))])
    assert errors.min() >= 2 * MAX_IMAGE_ERROR
