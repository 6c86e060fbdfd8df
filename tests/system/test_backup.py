"""Backups of a running cluster."""

import fcntl
import json
from pathlib import Path

from local_cluster import LocalCluster


def test_backup_replaces_a_partial_file_unless_its_writer_runs(cluster: LocalCluster,
                                                               tmp_path: Path) -> None:
    path = tmp_path / "north.backup"
    partial_path = tmp_path / "north.backup.partial"
    partial_path.write_bytes(b"x" * 100_000)
    with partial_path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert "another backup" in cluster.run_command("ledger", "backup", "north", path,
                                                       expected_status=1).stderr
        assert partial_path.stat().st_size == 100_000
    cluster.run_command("ledger", "backup", "north", path)
    cluster.run_command("ledger", "backup", "north", path, expected_status=1)
    cluster.run_command("ledger", "backup", "verify", path)
    assert list(tmp_path.iterdir()) == [path]
    assert path.stat().st_mode & 0o777 == 0o600


def test_backup_is_compressed_and_recorded(cluster: LocalCluster, tmp_path: Path) -> None:
    def get_backup_time() -> str | None:
        return cluster.send_request("GET", "/v1/sites/north/status").parse_json()["last_backup_at"]

    tasks = [{"id": str(index), "payload": "x" * 1000} for index in range(3000)]
    cluster.run_command("task", "submit", "north", "--file", "-", input_text=json.dumps(tasks))
    cluster.run_command("ledger", "backup", "north", tmp_path / "missing/file", expected_status=1)
    assert get_backup_time() is None
    path = tmp_path / "north.backup"
    cluster.run_command("ledger", "backup", "north", path)
    assert get_backup_time() is not None
    assert path.stat().st_size < 300_000
    cluster.restore_site(path)
    assert cluster.run_json_command("task", "show", "north", 2999)["payload"] == "x" * 1000
