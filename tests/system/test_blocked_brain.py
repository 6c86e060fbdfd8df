"""A stalled disk or a thread limit does not hang a brain."""

import itertools
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import LocalCluster, make_preload_environment, start_process, wait_until

CreateCluster = Callable[..., LocalCluster]


@pytest.fixture
def fault_environment(tmp_path: Path) -> dict[str, str]:
    """The faults of system_call_faults.c, whose directory is tmp_path."""
    library_path = tmp_path / "faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path,
                    Path(__file__).with_name("system_call_faults.c")], check=True)
    return {**make_preload_environment(library_path), "FAULT_DIRECTORY": str(tmp_path)}


def test_brain_with_a_stalled_disk_is_unhealthy_answers_and_can_be_replaced(
        create_cluster: CreateCluster, fault_environment: dict[str, str], tmp_path: Path) -> None:
    cluster = create_cluster(brain_count=4)
    cluster.bootstrap_brains()
    cluster.start_brains()
    member_ids = cluster.run_json_command("ledger", "status", "north")["members"]
    [spare_id] = set(range(4)) - set(member_ids)
    stalled_id, other_id = member_ids[:2]
    cluster.stop_brain(stalled_id)
    cluster.start_brain(stalled_id, fault_environment)
    cluster.wait_until_ready()

    def get_replicas() -> list[dict[str, object]]:
        response = cluster.send_request("GET", "/v1/brain", brain_id=stalled_id)
        return list(response.parse_json()["replicas"])

    (tmp_path / "stalled_sync").touch()
    wait_until(lambda: "a sync of the disk" in str(get_replicas()[0]["detail"]))
    assert cluster.send_request("GET", "/readyz", brain_id=stalled_id).status == 503
    cluster.run_command("brain", "check-restart", other_id, "--timeout", 1, expected_status=1)
    cluster.run_command("brain", "check-restart", stalled_id)

    for batch_index in range(10):
        body = {"tasks": [{"id": f"{batch_index}-{index}", "payload": "x" * 4000}
                          for index in range(100)]}
        wait_until(lambda: cluster.send_request("POST", "/v1/sites/north/tasks", body,
                                                brain_id=stalled_id).status < 300)
    cluster.run_command("ledger", "replace", "north", stalled_id, spare_id)
    assert [replica["healthy"] for replica in get_replicas()] == [False]
    (tmp_path / "stalled_sync").unlink()
    wait_until(lambda: not get_replicas())


def test_brain_starts_or_exits_with_an_error_at_every_thread_limit(
        create_cluster: CreateCluster, fault_environment: dict[str, str], tmp_path: Path) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.bootstrap_brains()
    for thread_count in itertools.count(1):
        log_path = tmp_path / f"{thread_count}.log"
        process = start_process(
            [cluster.binary_directory / "fleetbrain", "brain", "--config", cluster.config_path,
             "--id", 0, "--data-directory", cluster.get_data_directory(0)],
            log_path, {**fault_environment, "MAX_THREAD_COUNT": str(thread_count)})
        try:
            wait_until(lambda: process.poll() is not None or '"started"' in log_path.read_text())
        finally:
            process.kill()
        if process.wait() == -signal.SIGKILL:
            break
        assert process.returncode == 1, log_path.read_text()
        assert "Resource temporarily unavailable" in log_path.read_text()
    assert thread_count > 1


@pytest.mark.parametrize(("drain_timeout_s", "signal_count"), [(2, 1), (3600, 2)])
def test_brain_with_a_stalled_disk_exits(
        create_cluster: CreateCluster, fault_environment: dict[str, str], tmp_path: Path,
        drain_timeout_s: int, signal_count: int) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.edit_config("drain_timeout_s = 20", f"drain_timeout_s = {drain_timeout_s}")
    cluster.bootstrap_brains()
    cluster.start_brain(0, fault_environment)
    cluster.wait_until_ready()
    (tmp_path / "stalled_sync").touch()
    try:
        wait_until(lambda: "a sync of the disk" in str(
            cluster.send_request("GET", "/v1/brain").parse_json()["replicas"]))
        process = cluster.processes[0]
        for signal_number in (signal.SIGTERM, signal.SIGINT)[:signal_count]:
            process.send_signal(signal_number)
        wait_until(lambda: process.poll() is not None)
        assert cluster.processes.pop(0).returncode == 0
    finally:
        (tmp_path / "stalled_sync").unlink()
