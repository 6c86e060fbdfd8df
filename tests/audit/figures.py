"""Recomputes the keys of report.json that the README cites, from docs/reference/scenarios.md."""

import math
from collections import Counter
from collections.abc import Iterator
from typing import Any

from boot import Boot
from history import MILLISECOND_NS, SECOND_NS, TICK_NS, Finding, Interval
from site_checks import Site, get_final_state

# fleetsim's quantiles are at most this much too high.
QUANTILE_TOLERANCE = 1e-3


class Figures:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self._latencies_ns: list[int] = []

    def add_site(self, site: Site) -> None:
        self.counts["picks_saved"] += len(site.final_feed)
        for task in site.tasks.values():
            self.counts["picks_physical"] += len(task["place"])
            self.counts["picks_in_doubt"] += get_final_state(task) == "in_doubt"
            self.counts["tasks_accepted"] += any(
                submit["result"] in ("created", "duplicate") for submit in task["submit"])

    def add_requests(self, boots: list[Boot]) -> None:
        """`boots` are those of one robot: a reply can arrive in a later boot than its request."""
        refused = {reply["sequence"] for boot in boots for reply in boot.events["reply"]
                   if not reply["is_chunk"]}
        chunks = {key: chunk for boot in reversed(boots) for key, chunk in boot.chunks.items()}
        for boot in boots:
            start, end = boot.environment.get_measured_interval()
            for sequence, request in boot.requests.items():
                if not start <= request["time_ns"] < end:
                    continue
                self.counts["go_local_count"] += sequence in refused
                if chunk := chunks.get((sequence, request["epoch"])):
                    self._latencies_ns.append(chunk["time_ns"] - request["time_ns"])
                    self.counts["late_chunks"] += not boot.is_timely(request, chunk)

    def add_chunk_runs(self, boot: Boot) -> None:
        start, end = boot.environment.get_measured_interval()
        outages = boot.environment.get_outages(boot.power_on)
        intervals = list(subtract_intervals((max(start, boot.start), min(end, boot.end)), outages))
        for interval in intervals:
            idle_intervals = subtract_intervals(interval, boot.find_active_intervals())
            idle_tick_count = sum(map(boot.count_scheduled_ticks, idle_intervals))
            self.counts.update(idle_ticks=idle_tick_count,
                               active_ticks=boot.count_scheduled_ticks(interval) - idle_tick_count)
        for sequence, run in {run["sequence"]: run for run in reversed(boot.chunk_runs)}.items():
            if not boot.is_fallback(run) and any(first <= run["time_ns"] < last
                                                 for first, last in intervals):
                is_active = boot.is_active(boot.requests.get(sequence, run)["time_ns"])
                self.counts["active_chunks" if is_active else "idle_chunks"] += 1

    def _compute_chunk_rate(self, *activities: str) -> float:
        chunk_count = sum(self.counts[f"{activity}_chunks"] for activity in activities)
        tick_count = sum(self.counts[f"{activity}_ticks"] for activity in activities)
        return chunk_count * SECOND_NS / (tick_count * TICK_NS) if tick_count else 0

    def compute_values(self) -> dict[str, float]:
        counts, latencies = self.counts, sorted(self._latencies_ns) or [0]
        return {key: counts[key] for key in ("tick_count", "go_local_count", "tasks_accepted",
                                             "picks_physical", "picks_saved", "picks_in_doubt")} | {
            "avoidable_fallback_ppm": 1e6 * counts["avoidable_ticks"] / counts["tick_count"],
            "late_chunk_fraction": counts["late_chunks"] / len(latencies),
            "latency_p99_ms": latencies[math.ceil(0.99 * len(latencies)) - 1] / MILLISECOND_NS,
            "chunk_rate_hz": self._compute_chunk_rate("active", "idle"),
            "active_chunk_rate_hz": self._compute_chunk_rate("active"),
            "idle_chunk_rate_hz": self._compute_chunk_rate("idle")}


def subtract_intervals(interval: Interval, others: list[Interval]) -> Iterator[Interval]:
    start, end = interval
    for other_start, other_end in [*sorted(others), (math.inf, math.inf)]:
        if start < min(other_start, end):
            yield start, min(other_start, end)
        start = max(start, other_end)


def compare_report(values: dict[str, float], report: dict[str, Any]) -> Iterator[Finding]:
    """Yields fleetsim's own violations, and each of `values` that the report states otherwise."""
    for violation in report["violations"]:
        yield Finding(f"{violation['promise']}.fleetsim", str(violation))
    for key, value in values.items():
        tolerance = QUANTILE_TOLERANCE if key == "latency_p99_ms" else 0
        if not math.isclose(value, report[key], rel_tol=tolerance, abs_tol=1e-6):
            yield Finding(f"report.{key}", f"recomputed {value}, reported {report[key]}")


def check_limits(values: dict[str, float], limits: dict[str, float]) -> Iterator[Finding]:
    """`limits` is a scenario's [expect] table. Keys that are not in `values` are skipped."""
    for name, limit in limits.items():
        bound, key = name.split("_", 1)
        if key in values and (values[key] > limit if bound == "max" else values[key] < limit):
            yield Finding(f"limit.{name}", f"{key}={values[key]}, limit={limit}")
