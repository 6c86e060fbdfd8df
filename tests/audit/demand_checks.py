"""The order in which rates and sizes fall; see docs/scheduling.md and docs/link_control.md."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from boot import Boot
from history import SECOND_NS, TICK_NS, Finding

WINDOW_NS = 5 * SECOND_NS
# A window counts if an access point's arms have this many ticks of an activity.
MIN_TICK_COUNT = 2000
# Lost and late chunks, and the ends of tasks, lower a measured rate.
RATE_TOLERANCE = 0.8


def check_observation_sizes(boot: Boot) -> Iterator[Finding]:
    """Only a held arm sends less than the minimum."""
    scenario = boot.environment.scenario
    nominal = scenario["control"]["observation_bytes"]
    minimum = scenario["control"].get("min_observation_bytes", nominal)
    for request in boot.requests.values():
        may_be_held = scenario["policy"].get("idle") == "hold" and not boot.is_active(
            request["time_ns"])
        if not (0 if may_be_held else minimum) <= request["observation_bytes"] <= nominal:
            yield Finding("link.observation_size", str(request))


class DemandCounter:
    """Counts the chunks that ran, by access point and window.

    An idle arm may be shed, so its rate is over all its ticks. An active arm's is over its ticks
    under cloud control, because its fallback is P4's subject.
    """

    def __init__(self) -> None:
        self._counts: dict[tuple[int, int, int], Counter[str]] = defaultdict(Counter)

    def add_boot(self, boot: Boot) -> None:
        start, end = boot.environment.get_measured_interval()
        faults = [interval for kind in ("ap_outage", "wifi_degrade")
                  for interval in boot.environment.get_link_faults(boot.power_on, kind)]
        runs = {run["sequence"]: run for run in reversed(boot.chunk_runs)}
        windows: dict[int, Counter[str]] = defaultdict(Counter)
        for run in boot.chunk_runs:
            request = boot.requests.get(run["sequence"], run)
            activity = "active" if boot.is_active(request["time_ns"]) else "idle"
            counts = windows[run["time_ns"] - (run["time_ns"] - int(start)) % WINDOW_NS]
            counts["active_ticks"] += run["tick_count"] * (activity == "active")
            if run is runs[run["sequence"]]:
                counts[f"{activity}_chunks"] += 1
                counts[f"{activity}_bytes"] += request.get("observation_bytes", 0)
        for first in range(int(start), int(end) - WINDOW_NS + 1, WINDOW_NS):
            if all(fault_end < first or first + WINDOW_NS < fault_start
                   for fault_start, fault_end in faults):
                windows[first]["idle_ticks"] = boot.count_idle_ticks((first, first + WINDOW_NS))
                self._counts[boot.power_on["site"], boot.power_on["access_point"],
                             first].update(windows[first])

    def check_windows(self, control: dict[str, float], is_link_limited: bool) -> Iterator[Finding]:
        """With `is_link_limited`, the brains can carry every arm at the nominal rate."""
        nominal_bytes = control["observation_bytes"]
        min_bytes = control.get("min_observation_bytes", nominal_bytes)
        for key, counts in self._counts.items():
            active_hz, idle_hz = (
                counts[f"{activity}_chunks"] * SECOND_NS / (counts[f"{activity}_ticks"] * TICK_NS)
                if counts[f"{activity}_ticks"] >= MIN_TICK_COUNT else 0
                for activity in ("active", "idle"))
            if not 0 < active_hz < RATE_TOLERANCE * control["rate_hz"]:
                continue
            active_bytes = counts["active_bytes"] / counts["active_chunks"]
            detail = (f"(site, access_point, time_ns)={key} active_hz={active_hz:.2f} "
                      f"idle_hz={idle_hz:.2f} active_bytes={active_bytes:.0f}")
            if active_hz < RATE_TOLERANCE * control["min_rate_hz"]:
                yield Finding("demand.below_minimum_rate", detail)
            if RATE_TOLERANCE * idle_hz > active_hz:
                yield Finding("demand.idle_before_active", detail)
            # The window may mix a time at the nominal rate and size with one at the minimum size.
            nominal_fraction = active_hz / control["rate_hz"]
            if is_link_limited and active_bytes > min_bytes + nominal_fraction * (nominal_bytes -
                                                                                  min_bytes):
                yield Finding("demand.size_before_rate", detail)
