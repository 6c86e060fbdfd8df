"""What one arm of the fleet mode decides alone: P1, P2, P7, pools, outputs, state, the gate."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from fleet_plan import CLOCK_MODULUS_S, OUTPUT_MODULUS, POOLS, ArmGroup, compute_digest
from history import Event, Finding

# float32 resolves an observation time to 0.06 ms.
CLOCK_TOLERANCE_S = 0.0002
PERMIT_STATES = ("PERMITTED", "GRASPING")


@dataclass
class ArmBoot:
    """The events of one arm in one process. Times are on that machine's CLOCK_BOOTTIME."""

    group: ArmGroup
    robot: int
    unix_offset_s: float
    # The process's `stall` events, and the time of its last event.
    stalls: list[Event]
    end_s: float = 0
    events: dict[str, list[Event]] = field(default_factory=lambda: defaultdict(list))

    def create_finding(self, check: str, *details: object) -> Finding:
        return Finding(check, f"site={self.group.site} robot={self.robot} "
                              f"unix_offset_s={self.unix_offset_s:.3f} {details}")

    def list_chunk_runs(self) -> list[Event]:
        return [run for run in self.events["run"] if run["sequence"]]


def split_arm_boots(group: ArmGroup, events: list[Event]) -> list[ArmBoot]:
    """`events` is the record of the group's processes. Each robot's boots stay in order."""
    boots: list[ArmBoot] = []
    for event in events:
        if event["type"] == "boot":
            stalls: list[Event] = []
            boots += [ArmBoot(group, robot, event["unix_offset_s"], stalls)
                      for robot in group.robots]
        elif event["type"] == "stall":
            stalls.append(event)
        else:
            boot = boots[event["robot"] - group.robots.stop]
            boot.events[event["type"]].append(event)
            boot.end_s = event["time_s"]
    return boots


def get_observation_time(run: Event) -> float:
    return float(run["first_s"] - (run["first_s"] - run["outputs"]["observed_s"]) % CLOCK_MODULUS_S)


def check_arm_order(boots: list[ArmBoot]) -> Iterator[Finding]:
    """`boots` are those of one robot."""
    for earlier, later in itertools.pairwise(run for boot in boots
                                             for run in boot.list_chunk_runs()):
        if later["epoch"] < earlier["epoch"] or later["sequence"] < earlier["sequence"]:
            yield boots[0].create_finding("P2.arm_order", earlier, later)


def check_outputs(boot: ArmBoot, expects_outputs: bool) -> Iterator[Finding]:
    """`expects_outputs` is false if the arm or a brain may be of an earlier release."""
    horizon_s = POOLS[boot.group.pool][1]
    step_times = [step["time_s"] for step in boot.events["step"]]
    for run in boot.events["run"]:
        outputs = run["outputs"]
        if not outputs:
            # An attempt that begins or ends voids the outputs of the earlier requests.
            if run["sequence"] and expects_outputs and not any(
                    run["first_s"] - horizon_s <= time_s <= run["time_s"] for time_s in step_times):
                yield boot.create_finding("outputs.missing", run)
            continue
        if (outputs["robot"], outputs["sequence"]) != (boot.robot,
                                                       run["sequence"] % OUTPUT_MODULUS):
            yield boot.create_finding("outputs.of_another_chunk", run)
        if outputs["attempt"] != compute_digest(*run["attempt"] or (None, None)):
            yield boot.create_finding("outputs.of_another_attempt", run)
        if outputs["pool"] != compute_digest(boot.group.pool):
            yield boot.create_finding("pools.wrong_pool", run)
        if run["last_s"] > get_observation_time(run) + horizon_s + CLOCK_TOLERANCE_S:
            yield boot.create_finding("P1.arm_expired", run)
        if outputs["scene"] != run["scene"]:
            yield boot.create_finding("P7.arm_old_scene", run)


def check_state(boot: ArmBoot, expects_state: bool) -> Iterator[Finding]:
    """A chunk's state is of its own robot, attempt and version, and is the newest that it knew."""
    runs = [run for run in boot.events["run"] if run["outputs"]]
    start_times = [run["first_s"] for run in runs]
    for index, run in enumerate(runs):
        outputs = run["outputs"]
        # A restore makes the robot boot again within its program, with a higher range of sequences.
        is_same_range = outputs.get("state_sequence_range") == outputs["sequence_range"]
        if "state_sequence" in outputs and not (
                outputs["state_is_intact"] and
                (outputs["state_sequence"] < outputs["sequence"] or not is_same_range) and
                all(outputs[f"state_{key}"] == outputs[key]
                    for key in ("robot", "attempt", "version"))):
            yield boot.create_finding("state.foreign", run)
        # From the chunk that ran at the observation, up to this one.
        first = bisect.bisect(start_times, get_observation_time(run) - CLOCK_TOLERANCE_S) - 1
        # Only within an attempt can no chunk of another version have been on its way.
        if expects_state and run["attempt"] and first >= 0 and all(
                earlier["outputs"][key] == outputs[key] for earlier in runs[first:index]
                for key in ("attempt", "version", "sequence_range")) and (
                outputs.get("state_sequence", 0) < runs[first]["outputs"]["sequence"]):
            yield boot.create_finding("state.lost", runs[first], run)


def check_gate(boot: ArmBoot) -> Iterator[Finding]:
    """The policy closes the gripper at any time. Only a permit may let it reach the item."""
    for closing in boot.events["closing"]:
        if not any(step["attempt"] == closing["attempt"] and step["state"] in PERMIT_STATES and
                   step["time_s"] <= closing["time_s"] for step in boot.events["step"]):
            yield boot.create_finding("P3.closing_without_permit", closing)
        if any(move["attempt"] == closing["attempt"] and move["time_s"] < closing["time_s"]
               for move in boot.events["move"]):
            yield boot.create_finding("P3.closing_after_move", closing)


def find_attempt_versions(boot: ArmBoot) -> dict[tuple[str, int], list[int]]:
    """Returns the versions of each attempt's chunks in order, without consecutive repetitions."""
    versions: dict[tuple[str, int], list[int]] = defaultdict(list)
    for run in boot.events["run"]:
        if run["attempt"] and run["outputs"]:
            attempt_versions = versions[run["attempt"][0], run["attempt"][1]]
            if attempt_versions[-1:] != [run["outputs"]["version"]]:
                attempt_versions.append(int(run["outputs"]["version"]))
    return versions
