"""The scenario and the faults as applied: what was running and reachable at each time."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from operator import itemgetter
from typing import Any

from history import MILLISECOND_NS, SECOND_NS, Event, Interval, intersect_intervals

STOP_KINDS = ("brain_kill", "brain_drain", "brain_preempt")
BRAIN_KINDS = (*STOP_KINDS, "brain_pause", "brain_zombie", "brain_slow", "partition",
               "wan_outage", "wan_degrade")
LINK_KINDS = ("ap_outage", "wifi_degrade", "cellular_outage")
OTHER_KINDS = ("clock_jump", "robot_restart", "robot_join", "task_burst", "brain_join",
               "zone_stockout", "load_change")
# The precision of a fault's recorded times: heartbeats date an external fault.
FAULT_TIME_TOLERANCE_NS = 200 * MILLISECOND_NS


@dataclass
class Fault:
    settings: dict[str, Any]
    brains: set[int]
    start: float
    end: float

    @property
    def kind(self) -> str:
        return str(self.settings["kind"])


@dataclass
class Segment:
    """An interval within which no brain fault starts or ends."""

    start: float
    end: float
    # For each brain that runs and that robots can reach, the fraction of its full speed.
    speeds: dict[int, float]
    # The sites whose quorum is connected to a brain that robots can reach.
    sites_with_quorum: set[int]


class Environment:
    """Raises ValueError for what it does not model: several home zones, and virtual-only faults."""

    def __init__(self, scenario: dict[str, Any], run_events: list[Event]) -> None:
        self.scenario = scenario
        self.horizon_ns = scenario["control"]["horizon_ms"] * MILLISECOND_NS
        self.rate_hz = scenario["control"]["rate_hz"]
        self.grace_ns = 2.5 * SECOND_NS / self.rate_hz
        policy = scenario["policy"]
        self.brain_capacity_hz = scenario["brains"]["workers"] * policy["max_batch"] * 1000 / (
            policy["batch_base_ms"] + policy["per_robot_ms"] * policy["max_batch"])
        events: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(run_events, key=itemgetter("time_ns")):
            events[event["type"]].append(event)
        self.phases = {event["phase"]: event["time_ns"] for event in reversed(events["phase"])}
        self.replicas = {event["site"]: set(event["brains"]) for event in events["replicas"]}
        self._read_brains(events["brain_start"])
        self.faults = self._merge_faults(events["fault_start"], events["fault_end"]) + [
            Fault({"kind": "brain_drain"}, {event["brain"]}, event["time_ns"], math.inf)
            for event in events["brain_termination"]]
        self.robots_with_disk_loss = {
            robot for event in events["fault_start"] for robot in event["robots"]
            if scenario["faults"][event["fault"]].get("disk", "keep") != "keep"}
        self.brain_faults = [fault for fault in self.faults if fault.kind in BRAIN_KINDS]
        self.segments = self._compute_segments()

    def get_measured_interval(self) -> Interval:
        return self.phases["measurement"], self.phases["drain"]

    def get_link_faults(self, power_on: Event, kind: str) -> list[Interval]:
        key = (kind, self.scenario["sites"][power_on["site"]]["name"], power_on["access_point"])
        return [(fault.start, fault.end) for fault in self.faults if key == (
            fault.kind, fault.settings.get("site"), fault.settings.get("access_point"))]

    def get_outages(self, power_on: Event, gaps: Iterable[Interval] = ()) -> list[Interval]:
        """Returns the parts of its access point's outages and of `gaps` without a second path."""
        outages = [*self.get_link_faults(power_on, "ap_outage"), *gaps]
        if "cellular" not in self.scenario:
            return outages
        return intersect_intervals(outages, self.get_link_faults(
            power_on | {"access_point": None}, "cellular_outage"))

    def get_brain_recovery_times(self) -> list[float]:
        return [fault.end for fault in self.brain_faults] + [
            fault.start for fault in self.brain_faults if fault.kind in STOP_KINDS]

    def find_majority_losses(self, site: int) -> list[Interval]:
        """Returns intervals in which no majority of the site's replicas can exchange messages."""
        members = self.replicas.get(site, set())
        intervals = []
        for has_majority, group in itertools.groupby(self.segments, lambda segment: any(
                2 * len(connected) > len(members)
                for connected in self._find_connected_groups(members, segment.start))):
            if members and not has_majority:
                segments = list(group)
                intervals.append((segments[0].start + FAULT_TIME_TOLERANCE_NS,
                                  segments[-1].end - FAULT_TIME_TOLERANCE_NS))
        return intervals

    def _read_brains(self, starts: list[Event]) -> None:
        zones = self.scenario.get("zones") or [
            {"name": "", "brains": self.scenario["brains"]["count"]}]
        home_zones = {site.get("home_zone", "") for site in self.scenario["sites"]}
        if len(home_zones) > 1:
            raise ValueError(f"the audit supports one home zone, not home_zones={home_zones}")
        self._home_zone = home_zones.pop()
        self._brain_zones = dict(enumerate(zone["name"] for zone in zones
                                           for _ in range(zone["brains"])))
        self._start_times = dict.fromkeys(self._brain_zones, -math.inf)
        for event in starts:
            zone = zones[event["zone"]]
            self._brain_zones[event["brain"]] = zone["name"]
            self._start_times.setdefault(event["brain"],
                                         event["time_ns"] + zone["start_delay_s"] * SECOND_NS)

    def _convert_fault(self, fault: Fault) -> Fault:
        """A preempted brain never returns, and a WAN outage is a partition from the home zone."""
        if fault.kind == "brain_preempt":
            return replace(fault, end=math.inf)
        if fault.kind != "wan_outage":
            return fault
        return replace(fault, settings={"kind": "partition", "peers": "all"}, brains={
            brain for brain, zone in self._brain_zones.items()
            if zone != self._home_zone and fault.settings["zone"] in (zone, self._home_zone)})

    def _merge_faults(self, starts: list[Event], ends: list[Event]) -> list[Fault]:
        end_times = {event["fault"]: event["time_ns"] for event in ends}
        faults: dict[int, Fault] = {}
        for event in starts:
            index = event["fault"]
            fault = faults.setdefault(index, Fault(self.scenario["faults"][index], set(),
                                                   event["time_ns"],
                                                   end_times.get(index, math.inf)))
            if fault.kind not in (*BRAIN_KINDS, *LINK_KINDS, *OTHER_KINDS):
                raise ValueError(f"the audit does not support fault kind={fault.kind}")
            fault.brains.update(event["brains"])
        pauses = [Fault({"kind": "brain_pause"}, fault.brains, fault.start,
                        fault.start + 2 * SECOND_NS)
                  for fault in faults.values() if fault.kind == "brain_zombie"]
        return [*map(self._convert_fault, faults.values()), *pauses]

    def _compute_segments(self) -> list[Segment]:
        edges = {time + delay for fault in self.brain_faults for time in (fault.start, fault.end)
                 for delay in (0, 2 * SECOND_NS)}.union(self._start_times.values())
        segments = []
        for start, end in itertools.pairwise(sorted({-math.inf, math.inf, *edges})):
            speeds = dict.fromkeys(self._find_running_brains(start), 1.0)
            for fault in self._find_active_faults(start):
                for brain in fault.brains & speeds.keys():
                    if fault.kind == "brain_slow":
                        speeds[brain] /= fault.settings["factor"]
                    elif fault.kind == "partition" and fault.settings["peers"] != "brains":
                        del speeds[brain]
            segments.append(Segment(start, end, speeds, set()))
        for site in self.replicas:
            self._mark_quorum(site, segments)
        return segments

    def _find_active_faults(self, time_ns: float) -> list[Fault]:
        return [fault for fault in self.brain_faults if fault.start <= time_ns < fault.end]

    def _find_running_brains(self, time_ns: float) -> set[int]:
        running = {brain for brain, start in self._start_times.items() if start <= time_ns}
        for fault in self._find_active_faults(time_ns):
            if fault.kind in STOP_KINDS:
                running -= fault.brains
            elif fault.kind == "brain_pause":
                # A kill ends the paused process, and its successor is not paused.
                running -= fault.brains.difference(*(
                    kill.brains for kill in self.brain_faults
                    if kill.kind == "brain_kill" and fault.start <= kill.start <= time_ns))
        return running

    def _find_connected_groups(self, members: set[int], time_ns: float) -> list[set[int]]:
        groups = [members & self._find_running_brains(time_ns)]
        for fault in self._find_active_faults(time_ns):
            if fault.kind == "partition" and fault.settings["peers"] != "robots":
                groups = [part for group in groups
                          for part in (group & fault.brains, group - fault.brains)]
        return groups

    def _mark_quorum(self, site: int, segments: list[Segment]) -> None:
        members = self.replicas[site]
        all_brains = set(self._start_times)
        restart_times: dict[int, float] = {}
        disk_losses: set[int] = set()
        quorum_start = -math.inf
        for segment in segments:
            for fault in self.brain_faults:
                if fault.kind in STOP_KINDS and fault.end == segment.start:
                    restart_times.update(dict.fromkeys(fault.brains, fault.end))
                    if fault.settings.get("disk", "keep") != "keep":
                        disk_losses |= fault.brains
            quorum_groups = [
                group for group in self._find_connected_groups(all_brains, segment.start)
                if 2 * len((group & members) - restart_times.keys()) > len(members) or
                (members <= group and 2 * len(members - disk_losses) > len(members))]
            if not quorum_groups:
                quorum_start = segment.end
                continue
            if quorum_groups[0] & segment.speeds.keys():
                segment.sites_with_quorum.add(site)
            restart_times = {brain: time for brain, time in restart_times.items()
                             if max(time, quorum_start) + 2 * SECOND_NS > segment.end}
            disk_losses &= restart_times.keys()
