"""The releases that scripts/build_release.sh has built."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from local_cluster import SOURCE_DIRECTORY, LocalCluster, start_process


@dataclass(frozen=True)
class Release:
    version: str
    ledger_version: int

    @property
    def directory(self) -> Path:
        return Path(os.environ.get("FLEETBRAIN_RELEASES_DIRECTORY",
                                   SOURCE_DIRECTORY / "build/released"), self.version)

    @property
    def binary_directory(self) -> Path:
        return self.directory / "build/release/bin"


PREVIOUS_RELEASE = Release("0.4.0", ledger_version=4)
OLDEST_SDK_RELEASE = Release("0.3.0", ledger_version=3)  # Only its SDK is built.
SDK_RELEASES = [pytest.param(release, id="sdk_" + release.version.replace(".", "_"))
                for release in (OLDEST_SDK_RELEASE, PREVIOUS_RELEASE)]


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
