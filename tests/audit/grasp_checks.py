"""An arm places each grasped item, given enough time without a fault or under cloud control."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from boot import Boot
from environment import Environment
from history import SECOND_NS, TICK_NS, Event, Finding, Interval, find_longest_gap
from site_checks import Site


@dataclass
class UnplacedItem:
    """A candidate breach, which is decided once the demand of all robots is known."""

    grasp: Event
    boot_end: int
    cloud_tick_count: int
    interruptions: list[Interval]


def find_unplaced_grasps(site: Site) -> Iterator[Event]:
    return (grasp for task in site.tasks.values() for grasp in task["grasp"] if not task["place"])


def find_unplaced_items(boot: Boot, grasps: list[Event],
                        outages: list[Interval]) -> list[UnplacedItem]:
    """`grasps` are the unplaced grasps of the boot's robot."""
    environment = boot.environment
    interruptions = [
        *outages, *environment.get_link_faults(boot.power_on, "wifi_degrade"),
        *((start, end) for start, end in boot.find_skipped_intervals()
          if end - start > environment.grace_ns),
        *((change["time_ns"], change["time_ns"]) for change in boot.events["scene_change"]),
        # A brain that never returns interrupts only until the failover.
        *((fault.start, fault.end if fault.end < math.inf else fault.start)
          for fault in environment.brain_faults)]
    return [UnplacedItem(grasp, boot.end,
                         sum(run["tick_count"] for run in boot.chunk_runs
                             if run["time_ns"] >= grasp["time_ns"]), interruptions)
            for grasp in grasps if boot.start <= grasp["time_ns"] <= boot.end]


def check_unplaced_items(items: list[UnplacedItem], overloads: list[Interval],
                         environment: Environment) -> Iterator[Finding]:
    limit_ns = ((environment.scenario["tasks"]["pick_duration_s"] + 2) * SECOND_NS +
                2 * environment.horizon_ns)
    for item in items:
        uninterrupted_ns = find_longest_gap(item.interruptions + overloads, item.grasp["time_ns"],
                                            item.boot_end)
        if max(uninterrupted_ns, item.cloud_tick_count * TICK_NS) > limit_ns:
            yield Finding("P3.item_not_placed", str(item.grasp))
