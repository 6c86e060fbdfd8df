"""Simulated arms, a task feed and the checker, on a cluster that the caller operates."""

import json
import signal
from pathlib import Path
from types import TracebackType
from typing import Any

from local_cluster import BINARY_DIRECTORY, LocalCluster, start_process, wait_until

# Without loss, roaming gaps or scene changes, every fallback tick is the cluster's fault.
SCENARIO = """
duration_s = {duration_s}
warmup_s = 3

[brains]
count = {brain_count}
replicas = {replica_count}

[control]
horizon_ms = {horizon_ms}
observation_bytes = {observation_bytes}
min_observation_bytes = {min_observation_bytes}

[wifi]
base_delay_ms = {wifi_delay_ms}
loss = 0
burst_interval_s = 0

[tasks]
per_robot_hour = {tasks_per_robot_hour}
failure_fraction = {failure_fraction}
scene_changes_per_robot_hour = 0

[[sites]]
name = "{site}"
robots = {robot_count}
"""


def read_report(output_directory: Path) -> dict[str, Any]:
    report: dict[str, Any] = json.loads((output_directory / "report.json").read_text())
    return report


class FleetRun:
    """`fleetsim run --cluster` in the background; a context manager that kills it on exit."""

    def __init__(self, cluster: LocalCluster, site: str, robot_count: int, duration_s: float,
                 horizon_ms: int = 800, tasks_per_robot_hour: int = 200,
                 observation_bytes: int = 256, failure_fraction: float = 0,
                 min_observation_bytes: int | None = None, scenario_suffix: str = "",
                 wifi_delay_ms: float = 3) -> None:
        self.output_directory = cluster.directory / f"run-{site}"
        self.log_path = cluster.directory / f"run-{site}.log"
        scenario_path = cluster.directory / f"run-{site}.toml"
        scenario_path.write_text(SCENARIO.format(
            site=site, robot_count=robot_count, duration_s=duration_s, horizon_ms=horizon_ms,
            brain_count=cluster.brain_count, replica_count=min(3, cluster.brain_count),
            tasks_per_robot_hour=tasks_per_robot_hour, observation_bytes=observation_bytes,
            min_observation_bytes=min_observation_bytes or observation_bytes,
            failure_fraction=failure_fraction, wifi_delay_ms=wifi_delay_ms) + scenario_suffix)
        self.process = start_process(
            [BINARY_DIRECTORY / "fleetsim", "run", scenario_path, "--progress",
             "--cluster", cluster.config_path, "--output", self.output_directory], self.log_path)

    def __enter__(self) -> "FleetRun":
        return self

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None,
                 traceback: TracebackType | None) -> None:
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()
        if error:
            print(self.log_path.read_text())

    def has_reached_phase(self, phase: str) -> bool:
        """`phase` is "measuring" or "draining"."""
        text = self.log_path.read_text()
        assert phase in text or self.process.poll() is None, text
        return phase in text

    def wait_for_phase(self, phase: str) -> None:
        wait_until(lambda: self.has_reached_phase(phase), timeout_s=300)

    def wait_for_report(self) -> dict[str, Any]:
        """Asserts that the checker found no violation, and returns report.json."""
        assert self.process.wait(300) == 0, self.log_path.read_text()
        return read_report(self.output_directory)
