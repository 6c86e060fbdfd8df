"""P3, and P5's rule on accepted tasks, which the events of one site decide."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from boot import Boot
from history import SECOND_NS, Event, Finding

# A robot that executes this many ticks after a place, one second's worth, has synced its journal.
JOURNAL_SYNC_TICK_COUNT = 200


class Site:
    def __init__(self, events: list[Event], first_position: int) -> None:
        """`first_position` is the first feed position after the preloaded picks."""
        self.first_position = first_position
        self.pages = [event for event in events if event["type"] == "feed_page"]
        # The events of each task, by event type or pick step.
        self.tasks: dict[str, dict[str, list[Event]]] = defaultdict(lambda: defaultdict(list))
        for event in events:
            if "task_id" in event:
                self.tasks[event["task_id"]][event.get("step", event["type"])].append(event)
        self.final_feed = {entry["position"]: entry for page in self.pages if page["is_final"]
                           for entry in page["entries"]}

    def find_first_permits(self) -> Iterator[Event]:
        for task in self.tasks.values():
            yield from {permit["attempt"]: permit for permit in reversed(task["permit"])}.values()

    def check_feed(self) -> Iterator[Finding]:
        end_time = min((page["time_ns"] for page in self.pages
                        if page["is_final"] and not page["entries"]), default=math.inf)
        for page in self.pages:
            # A long poll that overlaps the final read's empty page may return later picks.
            is_concurrent = page["time_ns"] + page["latency_ns"] > end_time
            for position, entry in enumerate(page["entries"], page["after_position"] + 1):
                if any(read["state"] != "picked" and
                       read["time_ns"] > page["time_ns"] + page["latency_ns"]
                       for read in self.tasks[entry["task_id"]]["task_read"]):
                    yield Finding("P3.read_behind_feed", str(entry))
                if entry["position"] != position:
                    yield Finding("P3.feed_gap", f"expected position={position}, got {entry}")
                elif position >= self.first_position and entry != self.final_feed.get(
                        position, entry if is_concurrent else None):
                    yield Finding("P3.feed_changed", f"{entry} {self.final_feed.get(position)}")
        if end_time == math.inf:
            yield Finding("run.no_final_feed", "the final read has no empty feed page")
        counts = Counter(entry["task_id"] for entry in self.final_feed.values())
        for entry in self.final_feed.values():
            if counts[entry["task_id"]] > 1:
                yield Finding("P3.counted_twice", str(entry))
            if get_attempt(entry) not in map(get_attempt, self.tasks[entry["task_id"]]["place"]):
                yield Finding("P3.saved_without_pick", str(entry))

    def check_tasks(self, final_read_time: int) -> Iterator[Finding]:
        saved_ids = {entry["task_id"] for entry in self.final_feed.values()}
        for task_id, task in self.tasks.items():
            for check in (*check_grasps(task), *check_acceptance(task),
                          *check_final_state(task, task_id in saved_ids, final_read_time)):
                yield Finding(check, f"task_id={task_id} {dict(task)}")


def get_attempt(event: Event) -> tuple[int, int]:
    return event["robot_id"], event["attempt"]


def check_grasps(task: dict[str, list[Event]]) -> Iterator[str]:
    closures = task["grasp"] + task["failed_grasp"]
    for closure in closures:
        if not any(get_attempt(permit) == get_attempt(closure) and
                   permit["time_ns"] <= closure["time_ns"] for permit in task["permit"]):
            yield "P3.no_permit"
        if any(submit["pinned_robot_id"] not in (-1, closure["robot_id"])
               for submit in task["submit"]):
            yield "P3.wrong_robot"
        if any(grasp["time_ns"] < closure["time_ns"] for grasp in task["grasp"]):
            yield "P3.executed_twice"
        if any(permit["attempt"] > closure["attempt"] and permit["time_ns"] < closure["time_ns"]
               for permit in task["permit"]):
            yield "P3.superseded_permit"
    if any(permit["time_ns"] > grasp["time_ns"] and permit["attempt"] > grasp["attempt"]
           for grasp in task["grasp"] for permit in task["permit"]):
        yield "P3.permit_after_grasp"
    attempts = set(map(get_attempt, task["permit"]))
    if len({number for _, number in attempts}) < len(attempts):
        yield "P3.attempt_of_two_robots"
    if len({closure["attempt"] for closure in closures}) < len(closures):
        yield "P3.permit_reused"
    if len(task["place"]) > len(task["grasp"]):
        yield "P3.place_without_grasp"
    if task["drop"]:
        yield "P3.item_dropped"


def find_first_reply_time(events: list[Event], key: str, *values: str) -> float:
    return min((event["time_ns"] + event["latency_ns"] for event in events
                if event[key] in values), default=math.inf)


def get_final_state(task: dict[str, list[Event]]) -> str:
    return next((read["state"] for read in task["task_read"][::-1] if read["is_final"]), "missing")


def check_acceptance(task: dict[str, list[Event]]) -> Iterator[str]:
    results = Counter(submit["result"] for submit in task["submit"])
    if results["created"] > 1:
        yield "P5.created_twice"
    if results["rejected"]:
        yield "P5.rejected"
    accepted_time = find_first_reply_time(task["submit"], "result", "created", "duplicate")
    if accepted_time < math.inf and (get_final_state(task) == "missing" or any(
            read["state"] == "missing" and read["time_ns"] > accepted_time
            for read in task["task_read"])):
        yield "P5.task_lost"


def check_final_state(task: dict[str, list[Event]], is_in_feed: bool,
                      final_read_time: int) -> Iterator[str]:
    state = get_final_state(task)
    picked_time = find_first_reply_time(task["task_read"], "state", "picked")
    if any(read["state"] != "picked" and read["time_ns"] > picked_time
           for read in task["task_read"]):
        yield "P3.picked_reverted"
    if picked_time < math.inf and not is_in_feed:
        yield "P3.picked_not_in_feed"
    if state == "picked" or all(grasp["time_ns"] > final_read_time for grasp in task["grasp"]):
        return
    placements = [place for place in task["place"]
                  if place["time_ns"] < final_read_time - 2 * SECOND_NS]
    if state != "in_doubt" and (state != "started" or placements):
        yield "P3.moved_item_unaccounted"


def find_unconfirmed_picks(site: Site, final_read_time: int) -> Iterator[tuple[Event, Event]]:
    """Yields (place, saved) for each acknowledged pick whose task does not end `picked`."""
    for task in site.tasks.values():
        for place in task["place"] if get_final_state(task) != "picked" else ():
            yield from ((place, saved) for saved in task["saved"]
                        if get_attempt(saved) == get_attempt(place) and
                        place["time_ns"] <= saved["time_ns"] < final_read_time)


def find_doubtful_places(site: Site, final_read_time: int) -> Iterator[Event]:
    """Yields each place, at least 2 s before the final read, whose task ends `in_doubt`."""
    return (place for task in site.tasks.values() for place in task["place"]
            if get_final_state(task) == "in_doubt" and
            place["time_ns"] < final_read_time - 2 * SECOND_NS)


def check_doubtful_places(boots: list[Boot], places: list[Event]) -> Iterator[Finding]:
    """Only a lost disk, or a power cut before the journal's sync, may lose a robot's outcome."""
    for boot in boots:
        if boot is not boots[-1] and (
                boot.power_on["robot"] in boot.environment.robots_with_disk_loss):
            continue
        for place in places:
            if boot.start <= place["time_ns"] and JOURNAL_SYNC_TICK_COUNT <= sum(
                    run["tick_count"] for run in boot.runs if run["time_ns"] > place["time_ns"]):
                yield Finding("P3.outcome_lost", str(place))
