"""What must stop while no majority of a site's replicas is connected; see docs/guarantees.md."""

from collections.abc import Iterator

from boot import Boot
from history import Finding, Interval
from site_checks import Site, get_attempt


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
