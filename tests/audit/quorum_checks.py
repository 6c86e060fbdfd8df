"""What must stop while no majority of a site's replicas is connected; see docs/guarantees.md."""

from collections.abc import Iterator

from boot import Boot
from environment import FAULT_TIME_TOLERANCE_NS
from history import MILLISECOND_NS, Event, Finding, Interval
from site_checks import Site, get_attempt

# Until it steps down, a leader may send again what it committed earlier. That takes at most the
# longest election timeout plus 150 ms; see docs/design/consensus.md.
STEP_DOWN_DURATION_NS = 1150 * MILLISECOND_NS


def contains_interval(intervals: list[Interval], start: float, end: float) -> bool:
    return any(outer_start <= start and end <= outer_end for outer_start, outer_end in intervals)


def check_site_without_majority(site: Site, intervals: list[Interval]) -> Iterator[Finding]:
    """Nothing that began within one of `intervals` may be confirmed before its end."""
    reads = list(site.pages)
    for task in site.tasks.values():
        reads += task["task_read"]
        for submit in task["submit"]:
            if submit["result"] in ("created", "duplicate") and contains_interval(
                    intervals, submit["time_ns"], submit["time_ns"] + submit["latency_ns"]):
                yield Finding("P5.accepted_without_majority", str(submit))
        for place in task["place"]:
            for saved in task["saved"]:
                if get_attempt(saved) == get_attempt(place) and contains_interval(
                        intervals, *sorted((place["time_ns"], saved["time_ns"]))):
                    yield Finding("P3.saved_without_majority", f"{place} {saved}")
    for read in reads:
        if contains_interval(intervals, read["time_ns"], read["time_ns"] + read["latency_ns"]):
            yield Finding("api.read_without_majority", str(read))


def check_boot_without_majority(boot: Boot) -> Iterator[Finding]:
    intervals = boot.environment.find_majority_losses(boot.power_on["site"])
    for grant in boot.events["grant"][:1]:
        if contains_interval(intervals, boot.start, grant["time_ns"]):
            yield Finding("P2.boot_without_majority", f"{boot.power_on} {grant}")


def check_issuance_without_majority(boot: Boot, permits: list[Event]) -> Iterator[Finding]:
    """No permit and no epoch first reaches a robot once its leader must have stepped down.

    `permits` has the first `permit` step of each of the robot's attempts.
    """
    intervals = boot.environment.find_majority_losses(boot.power_on["site"])
    grants = {grant["epoch"]: grant for grant in reversed(boot.events["grant"])}
    for check, events in (("P3.permit_without_majority", permits),
                          ("P6.grant_without_majority", list(grants.values()))):
        for event in events:
            start, end = event["time_ns"] - STEP_DOWN_DURATION_NS, event["time_ns"]
            if (boot.start <= end <= boot.end and contains_interval(intervals, start, end) and
                    not has_pause_ended(boot, start, end)):
                yield Finding(check, str(event))


def has_pause_ended(boot: Boot, start: float, end: float) -> bool:
    """A process that resumes within [start, end] delivers messages from before its pause."""
    end_times = [
        *(fault.end for fault in boot.environment.brain_faults if fault.kind == "brain_pause"),
        *(last for first, last in boot.find_skipped_intervals()
          if last - first > FAULT_TIME_TOLERANCE_NS)]
    # A robot can read its socket before its first tick after the pause.
    return any(start <= time <= end + FAULT_TIME_TOLERANCE_NS for time in end_times)
