"""The audit accepts a virtual run, and each of its checks rejects a mutation of that history."""

import json
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from cluster import FLEETSIM
from environment import Environment
from fallback_checks import find_overloads
from figures import compare_report
from history import SECOND_NS, TICK_NS, Event
from history_audit import HistoryAudit, export_history
from run_audit import AUDIT_DIRECTORY, audit_run, run_virtual

Events = list[Event]


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("virtual")
    run_virtual(AUDIT_DIRECTORY / "scenarios/short.toml", directory, seed=31337)
    return directory


@pytest.fixture(scope="module")
def history_json(output_directory: Path) -> str:
    return json.dumps(list(export_history(FLEETSIM, [output_directory])))


@pytest.fixture(scope="module")
def zone_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("zones")
    run_virtual(AUDIT_DIRECTORY / "scenarios/short_zones.toml", directory, seed=31337)
    return directory


def find_events(events: Events, **fields: Any) -> Events:
    return [event for event in events if fields.items() <= event.items()]


def find_run(events: Events, index: int = 10) -> Event:
    return [run for run in find_events(events, type="tick_run") if run["sequence"]][index]


def find_copies(events: Events, event_type: str) -> Events:
    """Returns every copy of the request or the reply of find_run's chunk."""
    run = find_run(events)
    return find_events(events, type=event_type, robot=run["robot"], sequence=run["sequence"],
                       epoch=run["epoch"])


def find_message(events: Events, event_type: str) -> Event:
    return find_copies(events, event_type)[0]


def remove_message(events: Events, event_type: str) -> None:
    for copy in find_copies(events, event_type):
        events.remove(copy)


def find_feed(events: Events) -> Events:
    return list(find_events(events, type="feed_page", is_final=True)[0]["entries"])


def find_task_event(events: Events, **fields: Any) -> Event:
    """Returns the last matching event of the first saved task."""
    return find_events(events, task_id=find_feed(events)[0]["task_id"], **fields)[-1]


def insert_copy(events: Events, event: Event, **changes: Any) -> None:
    events.insert(events.index(event) + 1, event | changes)


def shift_time(event: Event, offset_ns: int) -> None:
    event["time_ns"] += offset_ns


def change_scene(events: Events) -> None:
    insert_copy(events, find_run(events), type="scene_change", scene_version=1000)


def stay_in_fallback(events: Events) -> None:
    for run in find_events(events, type="tick_run", robot=17):
        run.update(sequence=0, epoch=0)


def postpone_first_tick(events: Events) -> None:
    run = find_run(events)
    insert_copy(events, run, time_ns=run["time_ns"] + TICK_NS, tick_count=run["tick_count"] - 1)
    run.update(tick_count=1, sequence=0, epoch=0)


def delay_chunks(events: Events) -> None:
    for reply in find_events(events, type="reply"):
        shift_time(reply, SECOND_NS)


def lose_pick(events: Events) -> None:
    find_task_event(events, is_final=True)["state"] = "queued"


def repeat_grasp(events: Events) -> None:
    grasp = find_task_event(events, step="grasp")
    insert_copy(events, grasp, time_ns=grasp["time_ns"] + 1)


def repeat_creation(events: Events) -> None:
    insert_copy(events, find_events(events, result="created")[0])


def revert_pick(events: Events) -> None:
    read = find_task_event(events, is_final=True)
    insert_copy(events, read, time_ns=read["time_ns"] + SECOND_NS, state="started", is_final=False)


def kill_every_brain(events: Events) -> None:
    """Extends the scenario's brain_kill, fault 2, to all brains and to the end of the run."""
    find_events(events, type="fault_start", fault=2)[0]["brains"] = list(range(5))
    events.remove(find_events(events, type="fault_end", fault=2)[0])


def repeat_permit(events: Events, step: str, offset_ns: int, **changes: Any) -> None:
    """Adds a permit at offset_ns from a `step` of the first saved task."""
    event = find_task_event(events, step=step)
    insert_copy(events, event, step="permit", time_ns=event["time_ns"] + offset_ns, **changes)


def remove_places(events: Events) -> None:
    """Removes every place, and extends each robot's last boot by 10 s."""
    events[:] = [event for event in events if event.get("step") != "place"]
    last_power_offs = {event["robot"]: event for event in find_events(events, type="power_off")}
    for power_off in last_power_offs.values():
        shift_time(power_off, 10 * SECOND_NS)


def set_limit(events: Events, line: str) -> None:
    events[0]["scenario"] = events[0]["scenario"].replace("[expect]", "") + f"\n[expect]\n{line}"


MUTATIONS: dict[str, Callable[[Events], object]] = {
    "P1.unrequested": lambda events: remove_message(events, "request"),
    "P1.not_arrived": lambda events: remove_message(events, "reply"),
    "P1.expired": lambda events: find_run(events).update(last_lag_ns=SECOND_NS),
    "P1.fenced_epoch": lambda events: find_run(events).update(epoch=2**60),
    "P2.run_order": lambda events: find_run(events).update(sequence=1),
    "P2.before_start": lambda events: find_message(events, "reply").update(delay_ns=SECOND_NS),
    "P2.after_start": postpone_first_tick,
    "P2.request_order": lambda events: insert_copy(events, find_message(events, "request")),
    "P2.boot_without_majority": kill_every_brain,
    "P3.saved_without_majority": kill_every_brain,
    "P3.permit_without_majority": kill_every_brain,
    "P3.superseded_permit": lambda events: repeat_permit(events, "grasp", -1, attempt=99),
    "P3.permit_after_grasp": lambda events: repeat_permit(events, "grasp", 1, attempt=99),
    "P3.attempt_of_two_robots": lambda events: repeat_permit(events, "permit", 0, robot_id=999),
    "P3.no_permit": lambda events: find_task_event(events, step="grasp").update(attempt=99),
    "P3.wrong_robot": lambda events: find_task_event(events, type="submit").update(
        pinned_robot_id=999),
    "P3.executed_twice": repeat_grasp,
    "P3.permit_reused": repeat_grasp,
    "P3.place_without_grasp": lambda events: events.remove(find_task_event(events, step="grasp")),
    "P3.saved_without_pick": lambda events: events.remove(find_task_event(events, step="place")),
    "P3.item_not_placed": remove_places,
    "P3.item_dropped": lambda events: find_task_event(events, step="place").update(step="drop"),
    "P3.feed_gap": lambda events: find_feed(events)[1].update(position=999),
    "P3.feed_changed": lambda events: find_feed(events)[0].update(attempt=99),
    "P3.counted_twice": lambda events: find_feed(events)[1].update(
        task_id=find_feed(events)[0]["task_id"]),
    "P3.picked_not_in_feed": lambda events: find_feed(events)[0].update(task_id="other"),
    "P3.read_behind_feed": revert_pick,
    "P3.picked_reverted": revert_pick,
    "P3.moved_item_unaccounted": lose_pick,
    "P3.outcome_lost": lambda events: find_task_event(events, is_final=True).update(
        state="in_doubt"),
    "P3.saved_pick_lost": lose_pick,
    "P4.slow_recovery": stay_in_fallback,
    "P5.task_lost": lambda events: events.remove(find_task_event(events, is_final=True)),
    "P5.accepted_without_majority": kill_every_brain,
    "P5.created_twice": repeat_creation,
    "P5.rejected": lambda events: find_task_event(events, type="submit").update(result="rejected"),
    "P5.late_chunks": delay_chunks,
    "P6.two_brains": lambda events: find_message(events, "reply").update(brain=99),
    "P6.grant_without_majority": kill_every_brain,
    "P7.late_chunk": lambda events: find_message(events, "reply").update(delay_ns=0),
    "P7.old_scene": change_scene,
    "api.read_without_majority": kill_every_brain,
    "robot.joint_limit": lambda events: find_events(events, type="motion")[0].update(
        acceleration_ratio=1.01),
    "limit.max_latency_p99_ms": lambda events: set_limit(events, "max_latency_p99_ms = 1"),
    "limit.min_chunk_rate_hz": lambda events: set_limit(events, "min_chunk_rate_hz = 11"),
    "run.no_final_feed": lambda events: events.remove(
        find_events(events, type="feed_page", is_final=True)[-1]),
    "run.violation": lambda events: events.insert(
        1, {"type": "violation", "time_ns": 0, "promise": 3, "message": "not synced"}),
}


def test_virtual_run_has_no_finding(output_directory: Path) -> None:
    assert audit_run([output_directory]) == []


def test_zone_run_has_no_finding(zone_directory: Path) -> None:
    assert audit_run([zone_directory]) == []


@pytest.mark.parametrize("changes", [{"brain": 99}, {"process": 0}, {"reference_sequence": 0}])
def test_chunk_needs_its_reference(zone_directory: Path, changes: Event) -> None:
    events = list(export_history(FLEETSIM, [zone_directory]))
    for picture in find_events(events, type="picture", robot=0)[10:20]:
        picture.update(changes)
    assert {finding.check for finding in HistoryAudit(events).findings} == {
        "P7.undecoded_reference"}


def test_second_radio_excuses_no_outage(zone_directory: Path) -> None:
    """Robot 0 stays in fallback until the end of its access point's outage, fault 1."""
    events = list(export_history(FLEETSIM, [zone_directory]))
    end_time = find_events(events, type="fault_end", fault=1)[0]["time_ns"]
    for run in find_events(events, type="tick_run", robot=0):
        if run["time_ns"] < end_time:
            run.update(sequence=0, epoch=0)
    assert "P4.slow_recovery" in {finding.check for finding in HistoryAudit(events).findings}


@pytest.mark.parametrize("time_s, expected_brains", [
    (0.25, {0, 1, 2, 3, 4}), (1.25, {0, 1, 2, 3}), (2.25, {0, 1, 2, 3, 5}), (6, {0, 1, 2}),
    (8, {0, 1, 2, 3, 5})])
def test_reachable_brains_follow_zone_faults(zone_directory: Path, time_s: float,
                                             expected_brains: set[int]) -> None:
    header, *events = export_history(FLEETSIM, [zone_directory])
    environment = Environment(tomllib.loads(header["scenario"]), events)
    time_ns = environment.phases["measurement"] + time_s * SECOND_NS
    assert [set(segment.speeds) for segment in environment.segments
            if segment.start <= time_ns < segment.end] == [expected_brains]


@pytest.mark.parametrize("check", MUTATIONS)
def test_check_rejects_mutation(history_json: str, check: str) -> None:
    events = json.loads(history_json)
    MUTATIONS[check](events)
    assert check in {finding.check for finding in HistoryAudit(events).findings}


@pytest.mark.parametrize("latency_ns, expected", [(0, {"P3.feed_changed"}), (2, set())])
def test_pick_after_the_final_feed(history_json: str, latency_ns: int, expected: set[str]) -> None:
    """A pick that the final feed lacks is lost, unless its page overlaps the final empty page."""
    events = json.loads(history_json)
    last_page = find_events(events, type="feed_page", is_final=True)[-1]
    insert_copy(events, last_page, time_ns=last_page["time_ns"] - 1, latency_ns=latency_ns,
                is_final=False,
                entries=[find_feed(events)[0] | {"position": last_page["after_position"] + 1}])
    assert {finding.check for finding in HistoryAudit(events).findings} == expected


def test_cloud_ticks_reveal_an_unplaced_item_during_a_fault(history_json: str) -> None:
    events = json.loads(history_json)
    remove_places(events)
    find_events(events, type="fault_start", fault=0)[0]["time_ns"] = 0
    shift_time(find_events(events, type="fault_end", fault=0)[0], 100 * SECOND_NS)
    assert "P3.item_not_placed" in {finding.check for finding in HistoryAudit(events).findings}


def test_restart_ends_a_pause(history_json: str) -> None:
    """Two of three replicas are paused from 0 s to 9 s, killed at 1 s and restarted at 2 s."""
    scenario = tomllib.loads(json.loads(history_json)[0]["scenario"])
    scenario["faults"] = [{"kind": "brain_pause"}, {"kind": "brain_kill"}]
    events: Events = [{"type": "replicas", "time_ns": 0, "site": 0, "brains": [0, 1, 2]}]
    events += [{"type": event_type, "time_ns": time_s * SECOND_NS, "fault": fault,
                "brains": [0, 1], "robots": []}
               for fault, times_s in enumerate([(0, 9), (1, 2)])
               for event_type, time_s in zip(("fault_start", "fault_end"), times_s)]
    assert Environment(scenario, events).find_majority_losses(0) == [
        (0.2 * SECOND_NS, 1.8 * SECOND_NS)]


@pytest.mark.parametrize("brains, peers, has_quorum", [
    ([0], "all", True), ([0, 1], "all", False), ([0, 1], "brains", True), ([0, 1], "robots", True)])
def test_robots_must_reach_the_quorum(history_json: str, brains: list[int], peers: str,
                                      has_quorum: bool) -> None:
    scenario = tomllib.loads(json.loads(history_json)[0]["scenario"])
    scenario["faults"] = [{"kind": "partition", "peers": peers}]
    environment = Environment(scenario, [
        {"type": "replicas", "time_ns": 0, "site": 0, "brains": [0, 1, 2]},
        {"type": "fault_start", "time_ns": 0, "fault": 0, "brains": brains, "robots": []}])
    assert bool(environment.segments[-1].sites_with_quorum) == has_quorum


@pytest.mark.parametrize("control, robot_count, active_count, is_overloaded", [
    ({}, 80, 0, False), ({}, 81, 0, True), ({}, 40, 40, False), ({}, 41, 40, True),
    ({"min_idle_rate_hz": 2}, 100, 0, False), ({"min_idle_rate_hz": 2}, 101, 0, True),
    ({"min_rate_hz": 10}, 20, 20, False), ({"min_rate_hz": 10}, 21, 21, True)])
def test_overload_starts_at_the_minimum_demand(
        history_json: str, control: dict[str, float], robot_count: int, active_count: int,
        is_overloaded: bool) -> None:
    """The capacity is 200 Hz. The default minimum rates are 5 Hz if active and 2.5 Hz if idle."""
    scenario = tomllib.loads(json.loads(history_json)[0]["scenario"])
    scenario["control"] |= control
    overloads = find_overloads([(0, SECOND_NS)] * robot_count, [(0, SECOND_NS)] * active_count,
                               Environment(scenario, []))
    assert ((0, SECOND_NS) in overloads) == is_overloaded


def test_each_figure_is_compared(history_json: str, output_directory: Path) -> None:
    values = HistoryAudit(json.loads(history_json)).figures.compute_values()
    report = json.loads((output_directory / "report.json").read_text())
    for key, value in values.items():
        findings = compare_report(values, report | {key: value * 1.002 + 1e-5})
        assert [finding.check for finding in findings] == [f"report.{key}"]


def test_headline_differs_after_mutation(history_json: str, output_directory: Path) -> None:
    events = json.loads(history_json)
    stay_in_fallback(events)
    findings = compare_report(HistoryAudit(events).figures.compute_values(),
                              json.loads((output_directory / "report.json").read_text()))
    assert "report.avoidable_fallback_ppm" in {finding.check for finding in findings}
