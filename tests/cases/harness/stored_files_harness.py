"""Starts a case from the files that an earlier release has left."""

import re
import tarfile
from pathlib import Path


def load_stored_files(cluster, name):
    """Adopts the stores, records, journals and backups in tests/cases/stored/NAME.tar.xz."""
    with tarfile.open(Path(__file__).parents[1] / f"stored/{name}.tar.xz") as archive:
        archive.extractall(cluster.directory)
    group_line = (cluster.directory / "group_line.txt").read_text()
    cluster.config_path.write_text(
        re.sub(r"(?m)^group_id = \S+", group_line, cluster.config_path.read_text())
    )
