"""Reads a cluster's records, and starts a case from the files of an earlier release."""

import re
import tarfile
from contextlib import suppress
from pathlib import Path


def load_stored_files(cluster, name):
    """Adopts the stores, records, journals and backups in tests/cases/stored/NAME.tar.xz."""
    with tarfile.open(Path(__file__).parents[1] / f"stored/{name}.tar.xz") as archive:
        archive.extractall(cluster.directory)
    group_line = (cluster.directory / "group_line.txt").read_text()
    cluster.config_path.write_text(
        re.sub(r"(?m)^group_id = \S+", group_line, cluster.config_path.read_text())
    )


def count_records(parent_directory, suffix):
    """Returns how many records in `parent_directory`/revoked_keys end with `suffix`."""
    while True:
        with suppress(FileNotFoundError):  # A brain has merged the files.
            paths = parent_directory.glob("revoked_keys/*.records")
            lines = {line for path in paths for line in path.read_text().splitlines()}
            return sum(line.endswith(suffix) for line in lines)
