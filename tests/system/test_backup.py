"""Backups that are interrupted or concurrent."""

import fcntl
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
