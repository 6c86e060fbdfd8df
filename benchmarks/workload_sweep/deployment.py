"""A deployment, whose fields are the scenario keys of docs/reference/scenarios.md, and its TOML
text."""

import json
from dataclasses import asdict, dataclass, field

BRAIN_FAULT_KINDS = ("brain_kill", "brain_pause", "brain_slow")
LINK_FAULT_KINDS = ("ap_outage", "wifi_degrade")


@dataclass
class Brains:
    count: int
    workers: int
    replicas: int = 3
    racks: int = 3


@dataclass
class Policy:
    max_batch: int
    jitter_sigma: float
    batch_base_ms: float | None = None
    per_robot_ms: float | None = None
    batch_times_ms: dict[int, int] | None = None
    idle: str = "run"

    def list_batch_times_s(self) -> dict[int, float]:
        """Returns the mean time of each batch size that needs no padding."""
        if self.batch_times_ms:
            return {size: time_ms / 1e3 for size, time_ms in self.batch_times_ms.items()}
        assert self.batch_base_ms is not None and self.per_robot_ms is not None
        return {size: (self.batch_base_ms + self.per_robot_ms * size) / 1e3
                for size in range(1, self.max_batch + 1)}


@dataclass
class Control:
    rate_hz: int
    horizon_ms: int
    observation_bytes: int
    min_observation_bytes: int | None = None
    min_rate_hz: float | None = None


@dataclass
class Wifi:
    base_delay_ms: int
    jitter_ms: float
    loss: float
    burst_interval_s: int
    burst_ms: int = 120
    model: str = "queue"
    access_point_mbit_s: int | None = None
    mcs: int | None = None
    spatial_streams: int | None = None


@dataclass
class Tasks:
    pick_duration_s: int
    pinned_fraction: float
    scene_changes_per_robot_hour: int
    per_robot_hour: int = 0


@dataclass
class Site:
    name: str
    wan_delay_ms: int
    robots_per_access_point: int
    robots: int = 0


@dataclass
class Fault:
    at_s: float
    kind: str
    target: str | None = None
    site: str | None = None
    access_point: int | None = None
    count: int | None = None
    duration_s: int | None = None
    restart_after_s: int | None = None
    factor: float | None = None
    loss: float | None = None
    jitter_ms: float | None = None


@dataclass(kw_only=True)
class Deployment:
    name: str = ""
    seed: int = 0
    duration_s: int
    warmup_s: int = 10
    drain_s: int = 25
    brains: Brains
    policy: Policy
    control: Control
    wifi: Wifi
    tasks: Tasks
    sites: list[Site] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    expect: dict[str, float] = field(default_factory=dict)

    def count_arms(self) -> int:
        return sum(site.robots for site in self.sites)

    def find_faults(self, *kinds: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.kind in kinds]


def render_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {item}" for key, item in value.items()) + "}"
    return json.dumps(round(value, 3) if isinstance(value, float) else value)


def render_scenario(deployment: Deployment) -> str:
    """Omits each key whose value is None."""
    lines = []
    for name, value in asdict(deployment).items():
        if not isinstance(value, (dict, list)):
            lines.append(f"{name} = {render_value(value)}")
            continue
        header, tables = (f"[[{name}]]", value) if isinstance(value, list) else (f"[{name}]",
                                                                                 [value])
        for table in tables:
            lines += ["", header, *(f"{key} = {render_value(item)}"
                                    for key, item in table.items() if item is not None)]
    return "\n".join(lines) + "\n"
