"""The operations mode passes on a small cluster, and each of its checks can fail."""

import json
import time
from pathlib import Path
from typing import Any

import pytest

from cluster import BINARY_DIRECTORY, Cluster
from contract_checks import EXPECTED_RECORD, PROBE_SITE, check_contract
from run_audit import audit_test_run

if not list(BINARY_DIRECTORY.glob("../python/fleetbrain/*.so")):
    pytest.skip("sanitizer builds have no Python SDK", allow_module_level=True)

from operations import run_operations  # noqa: E402
from probe_robot import ProbeRobot  # noqa: E402

SCENARIO = """
duration_s = 6
warmup_s = 1
brains = { count = 5, replicas = 3 }
tasks = { run_id = 1, per_robot_hour = 900, pick_duration_s = 1.5 }
sites = [{ name = "dock", robots = 10 }]
"""


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("operations")
    (directory / "scenario.toml").write_text(SCENARIO)
    run_operations(directory / "scenario.toml", directory / "run", seed=31337)
    return directory / "run"


def test_operations_have_no_finding(output_directory: Path) -> None:
    assert audit_test_run(output_directory) == []


@pytest.mark.parametrize("check", EXPECTED_RECORD)
def test_check_rejects_mutation(output_directory: Path, check: str) -> None:
    record = json.loads((output_directory / "contract.json").read_text())
    value = record[check]
    changed = value + 1 if isinstance(value, int) else [None, *value[1:]]
    assert check in {finding.check for finding in check_contract(record | {check: changed})}
    del record[check]
    assert check in {finding.check for finding in check_contract(record)}


def test_tick_that_blocks_is_counted(tmp_path: Path) -> None:
    def compute_blocking_fallback(positions: Any, velocities: Any) -> tuple[Any, Any]:
        time.sleep(0.001)
        return positions, velocities

    cluster = Cluster(tmp_path / "cluster", 3, {PROBE_SITE: 1})
    try:
        cluster.start_brains(0, 1, 2)
        credentials_path = cluster.enroll_robot(PROBE_SITE, 0)
    finally:
        cluster.kill_brains()
    robot = ProbeRobot(credentials_path, compute_blocking_fallback)
    with robot.runtime:
        robot.run_until(lambda _: robot.blocked_tick_count > 0, "a tick that blocks")
