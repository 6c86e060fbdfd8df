"""The releases that scripts/test_upgrade.sh has built."""

import os
from dataclasses import dataclass
from pathlib import Path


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


RELEASES = [Release("0.1.0", ledger_version=1), Release("0.2.0", ledger_version=2)]
