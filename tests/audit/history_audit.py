"""Checks an exported history in one pass, holding the events of one site or robot at a time.

Written from docs/reference/history_format.md and docs/reference/scenarios.md alone. It shares no
code with fleetsim.
"""

import itertools
import json
import subprocess
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from boot import find_outages, split_boots
from chunk_checks import (LateChunkCounter, check_chunk_runs, check_motion, check_order,
                          check_ownership, check_pictures)
from environment import Environment
from fallback_checks import (FallbackPeriod, check_recovery, count_ticks, find_long_fallbacks,
                             find_overloads)
from figures import Figures, check_limits
from grasp_checks import (UnplacedItem, check_unplaced_items, find_unplaced_grasps,
                          find_unplaced_items)
from history import Event, Finding, Interval
from quorum_checks import (check_boot_without_majority, check_issuance_without_majority,
                           check_site_without_majority)
from site_checks import Site, check_doubtful_places, find_doubtful_places, find_unconfirmed_picks


def export_history(fleetsim: Path, directories: Sequence[Path]) -> Iterator[Event]:
    with subprocess.Popen([fleetsim, "export", *directories], stdout=subprocess.PIPE) as process:
        yield from map(json.loads, process.stdout or ())
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args)


def get_group_key(event: Event) -> tuple[str, int]:
    if "robot" in event:
        return "robot", event["robot"]
    is_site_event = "site" in event and not event["type"].startswith(("replica", "rollout"))
    return ("site", event["site"]) if is_site_event else ("run", 0)


class HistoryAudit:
    """The constructor consumes `events`, and leaves the result in the public attributes."""

    def __init__(self, events: Iterable[Event]) -> None:
        self.findings: list[Finding] = []
        self.figures = Figures()
        # By site name: the intervals without a majority, in which the quorum checks applied.
        self.majority_losses: dict[str, list[Interval]] = {}
        # By site name: the final feed by position, and the ids of tasks whose item was moved.
        self.final_feeds: dict[str, dict[int, Event]] = {}
        self.grasped_task_ids: dict[str, set[str]] = {}
        self._late_chunks = LateChunkCounter()
        self._long_fallbacks: list[FallbackPeriod] = []
        self._boot_intervals: dict[tuple[int, int], list[Interval]] = defaultdict(list)
        self._active_intervals: list[Interval] = []
        self._unplaced_grasps: dict[tuple[int, int], list[Event]] = defaultdict(list)
        self._unplaced_items: list[UnplacedItem] = []
        self._first_permits: dict[tuple[int, int], list[Event]] = defaultdict(list)
        self._doubtful_places: dict[tuple[int, int], list[Event]] = defaultdict(list)
        self._unconfirmed_picks: list[tuple[Event, Event]] = []
        for (kind, index), group in itertools.groupby(events, get_group_key):
            if kind == "run":
                self._read_run(*group)
            elif kind == "site":
                self._check_site(index, list(group))
            else:
                self._check_robot(list(group))
        self._check_totals()

    def _read_run(self, header: Event, *events: Event) -> None:
        if header["version"] != 1:
            raise ValueError(f"history version={header['version']} is not supported")
        self._environment = Environment(tomllib.loads(header["scenario"]), list(events))
        self.findings += [Finding("run." + event["type"], event["message"])
                          for event in events if "message" in event]

    def _check_site(self, index: int, events: list[Event]) -> None:
        scenario = self._environment.scenario
        final_read_time = self._environment.phases["final_read"]
        site = Site(events, scenario["tasks"]["preloaded_picks"] + 1)
        self.findings += [*site.check_feed(), *site.check_tasks(final_read_time)]
        self._unconfirmed_picks += find_unconfirmed_picks(site, final_read_time)
        for permit in site.find_first_permits():
            self._first_permits[index, permit["robot_id"]].append(permit)
        for place in find_doubtful_places(site, final_read_time):
            self._doubtful_places[index, place["robot_id"]].append(place)
        for grasp in find_unplaced_grasps(site):
            self._unplaced_grasps[index, grasp["robot_id"]].append(grasp)
        name = scenario["sites"][index]["name"]
        self.majority_losses[name] = self._environment.find_majority_losses(index)
        self.findings += check_site_without_majority(site, self.majority_losses[name])
        self.figures.add_site(site)
        self.final_feeds[name] = site.final_feed
        self.grasped_task_ids[name] = {key for key, task in site.tasks.items() if task["grasp"]}

    def _check_robot(self, events: list[Event]) -> None:
        boots = split_boots(events, self._environment)
        robot_key = boots[0].power_on["site"], boots[0].power_on["robot_id"]
        self.findings += [*check_order(boots), *check_ownership(events), *check_pictures(events),
                          *check_doubtful_places(boots, self._doubtful_places[robot_key])]
        self.figures.add_requests(boots)
        for boot in boots:
            self.findings += [
                *check_chunk_runs(boot), *check_motion(boot), *check_boot_without_majority(boot),
                *check_issuance_without_majority(boot, self._first_permits[robot_key])]
            outages = find_outages(events, boot)
            tick_count, avoidable_tick_count = count_ticks(boot, outages)
            self.figures.counts.update(tick_count=tick_count, avoidable_ticks=avoidable_tick_count)
            self.figures.add_chunk_runs(boot)
            self._late_chunks.add_boot(boot)
            self._long_fallbacks += find_long_fallbacks(boot, outages)
            self._unplaced_items += find_unplaced_items(boot, self._unplaced_grasps[robot_key],
                                                        outages)
            self._active_intervals += boot.find_active_intervals()
            self._boot_intervals[robot_key].append((boot.start, boot.end))

    def _check_totals(self) -> None:
        self.findings += self._late_chunks.check_windows()
        self.findings += check_limits(self.figures.compute_values(),
                                      self._environment.scenario.get("expect", {}))
        powered_on = list(itertools.chain(*self._boot_intervals.values()))
        overloads = find_overloads(powered_on, self._active_intervals, self._environment)
        self.findings += [*check_recovery(self._long_fallbacks, overloads),
                          *check_unplaced_items(self._unplaced_items, overloads, self._environment)]
        for place, saved in self._unconfirmed_picks:
            # After a reboot, `saved` can acknowledge the outcome "unknown" instead.
            if any(start <= place["time_ns"] and saved["time_ns"] <= end
                   for start, end in self._boot_intervals[place["site"], place["robot_id"]]):
                self.findings.append(Finding("P3.saved_pick_lost", f"{place} {saved}"))
