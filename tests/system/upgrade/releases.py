"""The releases that scripts/test_upgrade.sh has built."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from local_cluster import LocalCluster, start_process


@dataclass(frozen=True)
class Release:
    version: str
    ledger_version: int

    @property
    def directory(self) -> Path:
        return Path(os.environ["FLEETBRAIN_RELEASES_DIRECTORY"], self.version)

    @property
    def binary_directory(self) -> Path:
        return self.directory / "build/release/bin"


RELEASES = [Release("0.1.0", ledger_version=1), Release("0.2.0", ledger_version=2),
            Release("0.3.0", ledger_version=3)]


@contextmanager
def run_arm(cluster: LocalCluster, robot_id: int, release: Release,
            sdk_directory: Path) -> Iterator[None]:
    """Runs the toy arm of `release` with the SDK of the source tree `sdk_directory`."""
    with start_process(
            [sys.executable, release.directory / "examples/toy_arm/toy_arm.py",
             cluster.directory / f"north-{robot_id}.toml",
             cluster.directory / f"journal-{robot_id}"],
            cluster.directory / f"arm-{robot_id}.log",
            {"PYTHONPATH": str(sdk_directory / "build/release/python")}) as arm:
        try:
            yield
        finally:
            arm.kill()
