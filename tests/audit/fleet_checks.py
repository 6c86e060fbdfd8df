"""Checks the record of the fleet mode: the arms' events against the client's, P8 and P9."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from arm_checks import (ArmBoot, check_arm_order, check_gate, check_outputs, check_state,
                        find_attempt_versions, split_arm_boots)
from client_checks import check_calls, check_final_read
from event_checks import check_events, find_final_picks, find_final_tasks, list_entries
from fleet_plan import DEFECTIVE_VERSIONS, POOLS, Plan, get_version_name, load_plan
from history import Event, Finding, load_events
from recording_client import Call, load_calls

# Between the wall clocks of two machines.
CLOCK_SKEW_S = 0.2
# An arm that runs for this long after a report has synced its journal.
JOURNAL_SYNC_S = 2
# A quarantine lasts 8 times a worker's restart, and Python takes over 50 ms to import NumPy.
MIN_QUARANTINE_S = 0.4
FINAL_CHUNK_AGE_S = 5


@dataclass
class FleetRecord:
    plan: Plan
    calls: dict[str, list[Call]]
    boots: list[ArmBoot]
    # The policy's own record of the batches that it crashed or hung in.
    failures: list[Event]


def load_fleet_record(directories: list[Path]) -> FleetRecord:
    def load_files(name: str) -> list[Event]:
        return [event for directory in directories for path in directory.glob(name)
                for event in load_events(path)]

    plan = load_plan(next(path for directory in directories
                          for path in directory.glob("plan.toml")))
    boots = [boot for index, group in enumerate(plan.arms)
             for boot in split_arm_boots(group, load_files(f"arms-{index}.jsonl"))]
    return FleetRecord(plan, load_calls(directories), boots, load_files("failures.jsonl"))


class SiteAudit:
    def __init__(self, record: FleetRecord, site: str) -> None:
        self._plan, self._calls = record.plan, record.calls[site]
        self._is_restored = site == record.plan.restored_site
        self._boots = [boot for boot in record.boots if boot.group.site == site]
        self._tasks = find_final_tasks(self._calls)
        self._picks = find_final_picks(self._calls)
        self._moves: dict[str, list[tuple[ArmBoot, Event]]] = defaultdict(list)
        for boot in self._boots:
            for move in boot.events["move"]:
                self._moves[move["attempt"][0] if move["attempt"] else ""].append((boot, move))

    def check_site(self) -> Iterator[Finding]:
        yield from check_final_read(self._calls)
        yield from check_events(self._calls, self._plan.is_mixed)
        if not self._is_restored:
            yield from check_calls(self._calls, {}, set(self._moves))
            yield from self._check_versions()
        yield from self._check_picks()
        yield from self._check_results()
        yield from self._check_tasks()
        yield from self._check_assignments()
        yield from self._check_quarantines()

    def _check_picks(self) -> Iterator[Finding]:
        counts = Counter(pick["task_id"] for pick in self._picks)
        for pick in self._picks:
            if counts[pick["task_id"]] > 1 or not any(
                    (boot.robot, move["attempt"][1]) == (pick["robot"], pick["attempt"])
                    for boot, move in self._moves.get(pick["task_id"], ())):
                yield Finding("P3.pick_without_move", str(pick))
        for task_id, moves in self._moves.items():
            boot, move = moves[0]
            if len(moves) > 1:
                yield boot.create_finding("P3.moved_twice", [move for _, move in moves])
            state = self._tasks.get(task_id, {}).get("state")
            may_be_lost = not any(report["attempt"] == move["attempt"] and
                                  report["time_s"] < boot.end_s - JOURNAL_SYNC_S
                                  for report in boot.events["report"])
            if not ((state, counts[task_id]) == ("picked", 1) or
                    (state == "in_doubt" and may_be_lost)):
                yield boot.create_finding("P3.move_not_counted", move, self._tasks.get(task_id))

    def _check_results(self) -> Iterator[Finding]:
        """A saved result is one that the attempt's arm reported."""
        results = defaultdict(list)
        for boot in self._boots:
            for report in boot.events["report"]:
                results[tuple(report["attempt"])].append(report.get("result"))
        # A ledger before version 3 saves no result.
        for event in () if self._plan.is_mixed else list_entries(self._calls, "final_events",
                                                                 "events"):
            if event["type"] == "picked" and event["result"] not in results[event["task_id"],
                                                                            event["attempt"]]:
                yield Finding("events.wrong_result", str(event))

    def _check_tasks(self) -> Iterator[Finding]:
        """Sound arms fail grasps too, whenever a permit arrives late in the policy's cycle."""
        broken_robots = {boot.robot for boot in self._boots if boot.group.has_broken_gripper}
        for call in self._calls:
            if call.kind != "submit" or call.status not in (200, 201):
                continue
            task = self._tasks.get(call.subject)
            if task is None:
                yield Finding("P5.fleet_task_lost", call.subject)
            elif "effect" in call.request["payload"]:
                if task["state"] not in ("failed", "in_doubt"):
                    yield Finding("P8.bad_task_not_failed", str(task))
            elif task["state"] == "failed" and (task["failure_reason"] == "policy_refused" or (
                    broken_robots and
                    {attempt["robot"] for attempt in task["attempts"]} <= broken_robots)):
                yield Finding("P8.sound_task_failed", str(task))

    def _check_assignments(self) -> Iterator[Finding]:
        requests = {call.subject: call.request for call in self._calls if call.kind == "submit"}
        holds = self._find_holds()
        for boot in self._boots:
            for step in boot.events["step"]:
                if step["state"] != "ASSIGNED":
                    continue
                request = requests[step["attempt"][0]]
                if request.get("robot", boot.robot) != boot.robot or not set(
                        request.get("labels", ())) <= set(boot.group.labels):
                    yield boot.create_finding("labels.wrong_robot", request)
                # A process that resumes delivers an assignment from before its stall.
                time_s = min((stall["first_s"] for stall in boot.stalls
                              if stall["first_s"] <= step["time_s"] <= stall["time_s"] + 1),
                             default=step["time_s"])
                if any(start < time_s + boot.unix_offset_s and
                       step["time_s"] + boot.unix_offset_s < end for start, end in holds):
                    yield boot.create_finding("P3.assigned_before_resume", step)
        if self._is_restored and not holds:
            yield Finding("run.no_hold", "the restored site never showed a hold")

    def _find_holds(self) -> list[tuple[float, float]]:
        """Returns the Unix times from the first status with a hold to its first resume request."""
        starts, ends = {}, {}
        for call in reversed(self._calls):
            if (call.kind, call.status) == ("status", 200) and call.response["hold"]:
                starts[call.response["generation"]] = (
                    call.start_unix_s + (call.end_ns - call.start_ns) / 1e9 + CLOCK_SKEW_S)
            elif call.kind == "resume":
                ends[call.request["generation"]] = call.start_unix_s - CLOCK_SKEW_S
        return [(start, ends[generation]) for generation, start in starts.items()
                if generation in ends]

    def _check_versions(self) -> Iterator[Finding]:
        """P9, and the model_version of each pick."""
        stopped = {(call.response["pool"], rollout["new"]["version"]) for call in self._calls
                   if (call.kind, call.status) == ("model", 200) and
                   (rollout := call.response["rollout"]) and rollout["stop_reason"]}
        picks = {(pick["task_id"], pick["attempt"]): pick for pick in self._picks}
        for boot in self._boots:
            for attempt, versions in find_attempt_versions(boot).items():
                name = get_version_name(versions[0])
                if len(versions) > 1 and versions[0] not in DEFECTIVE_VERSIONS and (
                        boot.group.pool, name) not in stopped:
                    yield boot.create_finding("P9.version_changed", attempt, versions)
                # A stopped canary may have been assigned, and never have run.
                saved = picks.get(attempt, {}).get("model_version") or name
                if saved != name and (boot.group.pool, saved) not in stopped:
                    yield boot.create_finding("P9.wrong_model_version", picks[attempt], versions)

    def _check_quarantines(self) -> Iterator[Finding]:
        listed = {robot["id"]: robot
                  for robot in list_entries(self._calls, "quarantined", "robots")}
        expected = {robot for boot in self._boots
                    for robot, effect in zip(boot.group.robots, boot.group.effects)
                    if effect != "refuse"}
        for robot in expected - listed.keys():
            yield Finding("P8.not_quarantined", f"robot={robot}")
        for robot in listed.keys() - expected:
            yield Finding("P8.sound_robot_quarantined", str(listed[robot]))


def check_failed_batches(failures: list[Event]) -> Iterator[Finding]:
    """After two failed batches, each further one follows a quarantine, which doubles."""
    times = defaultdict(list)
    for failure in failures:
        times[failure["site_id"], failure["robot"]].append(failure["time_s"])
    for robot, robot_times in times.items():
        for index, (earlier, later) in enumerate(itertools.pairwise(sorted(robot_times)[1:])):
            if later - earlier < MIN_QUARANTINE_S * 2**index:
                yield Finding("P8.failed_batches", f"robot={robot} times={sorted(robot_times)}")


def find_fallbacks(boot: ArmBoot) -> Iterator[tuple[float, float]]:
    """Yields the Unix times of each interval between two chunks, unless the arm's host stalled."""
    horizon_s = POOLS[boot.group.pool][1]
    for earlier, later in itertools.pairwise(boot.list_chunk_runs()):
        start, end = earlier["last_s"], later["first_s"]
        if end - start > 0.02 and not any(
                stall["time_s"] - stall["first_s"] > horizon_s / 4 and
                start - horizon_s < stall["time_s"] and stall["first_s"] < end
                for stall in boot.stalls):
            yield start + boot.unix_offset_s, end + boot.unix_offset_s


def find_bystander_fallbacks(boots: list[ArmBoot]) -> Iterator[tuple[ArmBoot, float]]:
    """Yields the duration of each fallback of a sound arm during the others' bad inputs."""
    times = [event["time_s"] + boot.unix_offset_s for boot in boots
             for event in boot.events["effect"]]
    for boot in boots if times else ():
        # The policy refuses an arm while it holds a bad task.
        bad_times = [step["time_s"] + boot.unix_offset_s for step in boot.events["step"]
                     if step["attempt"] and step["attempt"][0].startswith("bad-")]
        for start, end in () if boot.group.effects else find_fallbacks(boot):
            if min(times) < start < max(times) and not any(start - 2 < time < end
                                                           for time in bad_times):
                yield boot, end - start


def check_fleet(record: FleetRecord) -> Iterator[Finding]:
    robots = defaultdict(list)
    for boot in record.boots:
        robots[boot.group.site, boot.robot].append(boot)
        is_current = not (boot.group.release or record.plan.is_mixed)
        yield from check_outputs(boot, is_current)
        yield from check_state(boot, is_current)
        yield from check_gate(boot)
    for boots in robots.values():
        yield from check_arm_order(boots)
        if not any(run["last_s"] > boots[-1].end_s - FINAL_CHUNK_AGE_S
                   for run in boots[-1].list_chunk_runs()):
            yield boots[-1].create_finding("P4.no_return")
    for site in record.calls:
        yield from SiteAudit(record, site).check_site()
    yield from check_failed_batches(record.failures)
    for boot, duration_s in find_bystander_fallbacks(record.boots):
        if duration_s > POOLS[boot.group.pool][1]:
            yield boot.create_finding("P8.bystander_fallback", duration_s)


def summarize_fleet(record: FleetRecord) -> dict[str, float]:
    """Says how much the checks had to decide."""
    counts: Counter[str] = Counter(arm_boots=len(record.boots), failed_batches=len(record.failures))
    for boot in record.boots:
        versions = find_attempt_versions(boot).values()
        counts.update(
            chunks=len({run["sequence"] for run in boot.list_chunk_runs()}),
            moves=len(boot.events["move"]),
            spent_permits=sum(step["state"] == "PERMIT_SPENT" for step in boot.events["step"]),
            new_version_attempts=sum(attempt[0] > 0 for attempt in versions),
            version_changes=sum(len(attempt) > 1 for attempt in versions))
    for calls in record.calls.values():
        counts.update(calls=len(calls), events=len(list_entries(calls, "final_events", "events")))
        counts.update(f"{call.kind}s" for call in calls
                      if call.kind in ("rollout", "rollback", "resume") and call.status == 200)
        counts.update(task["state"] for task in find_final_tasks(calls).values())
    return {**counts, "bystander_fallback_max_s": max(
        (duration_s for _, duration_s in find_bystander_fallbacks(record.boots)), default=0)}
