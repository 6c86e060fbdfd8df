"""Checks what one camera_arm.py has recorded, with the operator's calls about that arm."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from api_client import Call
from fallback_checks import RECOVERY_LIMIT_NS
from history import MILLISECOND_NS, SECOND_NS, Event, Finding, Interval, find_longest_gap

HORIZON_NS = 800 * MILLISECOND_NS
# Half of the difference between two brightness levels of tagged_frames.py.
MAX_IMAGE_ERROR = 32
# docs/guides/stuck_arms.md: an arm learns of a takeover's start or end at its next report.
REPORT_PERIOD_NS = SECOND_NS
# docs/guides/rollouts.md: a longer attempt may change its version.
MAX_PINNED_ATTEMPT_NS = 60 * SECOND_NS
# The chunks of a brain that serves an arm start at most this far apart: 1 / min_rate_hz.
MAX_CHUNK_PERIOD_NS = 200 * MILLISECOND_NS
# An arm cannot leave a brain because of these faults.
HARMLESS_FAULT_KINDS = ("restart_arms",)


@dataclass
class Arm:
    site: str
    robot_id: int
    events: list[Event]

    def get_boots(self) -> list[list[Event]]:
        starts = [index for index, event in enumerate(self.events) if event["type"] == "boot"]
        return [self.events[start:end] for start, end in itertools.pairwise([*starts, None])]

    def get_chunk_runs(self) -> list[Event]:
        return [event for event in self.events if event.get("sequence")]

    def get_policy_runs(self) -> list[Event]:
        return [run for run in self.get_chunk_runs() if "brain" in run["tags"]]

    def get_attempt_runs(self) -> dict[tuple[str, int], list[Event]]:
        """Returns the runs of the policy's chunks, by task id and attempt."""
        attempts = defaultdict(list)
        for run in self.get_policy_runs():
            if "task_id" in run:
                attempts[run["task_id"], run["attempt"]].append(run)
        return attempts


def check_policy_run(run: Event, robot_key: int) -> Iterator[str]:
    tags = run["tags"]
    if not tags["robot"] == tags["label_robot"] == robot_key or "capture_time_ns" not in run:
        yield "P1.arm_foreign_chunk"
    elif run["last_time_ns"] > run["capture_time_ns"] + HORIZON_NS:
        yield "P1.arm_expired"
    if tags["attempt"] != run["attempt_key"]:
        yield "P2.arm_foreign_outputs"
    if any(tags.get(f"state_{name}", tags[name]) != tags[name]
           for name in ("robot", "attempt", "version")):
        yield "P2.arm_foreign_state"
    if tags["scene"] != run["scene"]:
        yield "P7.arm_old_scene"
    if tags["image_error"] >= MAX_IMAGE_ERROR:
        yield "P7.arm_wrong_picture"


def check_chunks(arm: Arm) -> Iterator[Finding]:
    for run in arm.get_policy_runs():
        yield from (Finding(check, f"robot={arm.robot_id} {run}")
                    for check in check_policy_run(run, arm.events[0]["robot"]))
    runs = arm.get_chunk_runs()
    for earlier, later in itertools.pairwise(runs):
        if later["epoch"] < earlier["epoch"] or later["sequence"] < earlier["sequence"]:
            yield Finding("P2.arm_order", f"{earlier} {later}")
    first_times: dict[int, int] = {}
    owners: dict[int, object] = {}
    for run in runs:
        # This bound also covers the chunks without tags, which release 0.4.0 sends or runs.
        if run["last_time_ns"] > first_times.setdefault(run["sequence"],
                                                        run["time_ns"]) + HORIZON_NS:
            yield Finding("P1.arm_outlasted_horizon", str(run))
        owner = run["tags"].get("brain"), run["tags"].get("operator")
        if run["tags"] and owners.setdefault(run["epoch"], owner) != owner:
            yield Finding("P6.arm_two_owners", f"{run} owner={owners[run['epoch']]}")


def split_takeovers(calls: list[Call]) -> list[list[Call]]:
    """Groups one arm's calls, from each confirmed start to the end. `force` starts no new group."""
    groups: list[list[Call]] = []
    for call in calls:
        if (call.kind, call.status) == ("takeover", 200):
            groups.append([call])
        elif groups and call.kind not in ("takeover", "ended_takeover"):
            groups[-1].append(call)
    return groups


def check_takeovers(arm: Arm, calls: list[Call]) -> Iterator[Finding]:
    """Sequences order the arm's ticks and the operator's observations, without any clock."""
    commanded = {(int(call.request["sequence"]), int(call.request["session"]))
                 for call in calls if call.kind == "step" and "sequence" in call.request}
    runs = arm.get_chunk_runs()
    for run in runs:
        if (session := run["tags"].get("operator")) is not None and (
                (run["sequence"], session) not in commanded):
            yield Finding("P6.takeover_foreign_command", str(run))
    for group in split_takeovers(calls):
        sequences = [int(call.response["observation"]["sequence"]) for call in group
                     if (call.kind, call.status) == ("step", 200) and call.response["observation"]]
        held_runs = [run for run in runs
                     if sequences and min(sequences) <= run["sequence"] <= max(sequences)]
        if policy_runs := [run for run in held_runs if "brain" in run["tags"]]:
            yield Finding("P6.takeover_policy_ran", f"{policy_runs[0]} {group[0].request}")
        if any(later.get("task_id", earlier.get("task_id")) != earlier.get("task_id")
               for earlier, later in itertools.pairwise(held_runs)):
            yield Finding("takeover.new_task", f"{held_runs} {group[0].request}")


def find_takeover_intervals(calls: list[Call]) -> list[Interval]:
    """Each lasts from a session's first request to the first report after its last answer."""
    times: dict[str, list[int]] = defaultdict(list)
    for call in calls:
        times[call.request["session"]] += call.start_ns, call.end_ns
    return [(min(values), max(values) + REPORT_PERIOD_NS) for values in times.values()]


def find_fallbacks(arm: Arm) -> Iterator[Interval]:
    for boot in arm.get_boots():
        runs = (event for event in boot if event["type"] == "run")
        for is_fallback, group in itertools.groupby(runs, lambda run: not run["sequence"]):
            if is_fallback and (period := list(group)):
                yield period[0]["time_ns"], period[-1]["last_time_ns"]


def check_recoveries(arm: Arm, calls: list[Call], faults: list[Event]) -> Iterator[Finding]:
    """The 2 s start again at the start and at the end of each fault."""
    suspensions = find_takeover_intervals(calls)
    for fault in faults:
        start, end = fault["start_ns"], fault["end_ns"]
        suspensions += [(start, end)] if fault["suspends_p4"] else [(start, start), (end, end)]
    for start, end in find_fallbacks(arm):
        if (gap := find_longest_gap(suspensions, start, end)) > RECOVERY_LIMIT_NS:
            yield Finding("P4.arm_slow_recovery", f"site={arm.site} robot={arm.robot_id} "
                          f"time_ns={start}: {gap / SECOND_NS:.3f} s of fallback")


def find_version_changes(arm: Arm) -> Iterator[tuple[Event, Event, Event]]:
    """Yields an attempt's first run, and the runs before and after a change of its version."""
    return ((runs[0], earlier, later) for runs in arm.get_attempt_runs().values()
            for earlier, later in itertools.pairwise(runs)
            if earlier["tags"]["version"] != later["tags"]["version"])


def check_versions(arm: Arm, faults: list[Event]) -> Iterator[Finding]:
    """An attempt keeps its version unless its brain fails or cannot serve it."""
    for first, earlier, later in find_version_changes(arm):
        has_fault = any(fault["kind"] not in HARMLESS_FAULT_KINDS and
                        fault["start_ns"] <= later["time_ns"] <= fault["end_ns"] + RECOVERY_LIMIT_NS
                        for fault in faults)
        is_refused = later["go_local_count"] > first["go_local_count"]
        if not (has_fault or is_refused or
                later["time_ns"] - earlier["time_ns"] > MAX_CHUNK_PERIOD_NS or
                later["time_ns"] - first["time_ns"] > MAX_PINNED_ATTEMPT_NS):
            yield Finding("rollout.mixed_attempt", f"site={arm.site} {earlier} {later}")
