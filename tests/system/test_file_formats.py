"""The configuration, token, credentials and history files of every release must stay usable.

Each fixtures/files_N holds files as that release wrote them, for a loopback cluster whose secret is
all zeros. Never edit one. robot_test reads the journal, and test_data_format.py covers the ledger.
"""

import json
import os
import re
import shutil
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import BINARY_DIRECTORY, LocalCluster

ADDRESS_PATTERN = r"127\.[\d.]+:\d+"
pytestmark = pytest.mark.parametrize(
    "directory", sorted((Path(__file__).parent / "fixtures").glob("files_*")), ids=os.path.basename)


def test_brain_accepts_the_token_and_derives_the_same_robot_key(
        create_cluster: Callable[..., LocalCluster], directory: Path, tmp_path: Path) -> None:
    cluster = create_cluster(brain_count=1)
    addresses = iter(re.findall(ADDRESS_PATTERN, cluster.config_path.read_text()))
    cluster.config_path.write_text(re.sub(ADDRESS_PATTERN, lambda _: next(addresses),
                                          (directory / "fleetbrain.toml").read_text()))
    shutil.copyfile(directory / "tokens.toml", cluster.directory / "secrets/tokens.toml")
    shutil.copyfile(directory / "admin.token", cluster.directory / "secrets/admin.token")
    (cluster.directory / "secrets/cluster.key").write_text("0" * 64 + "\n")
    cluster.bootstrap_brains()
    cluster.start_brains()
    cluster.run_command("robot", "enroll", "north", 7, "--output-directory", tmp_path)
    assert (tomllib.loads((tmp_path / "north-7.toml").read_text())["key"] ==
            tomllib.loads((directory / "north-7.toml").read_text())["key"])


def test_history_is_checked(directory: Path, tmp_path: Path) -> None:
    subprocess.run([BINARY_DIRECTORY / "fleetsim", "check", directory, "--output", tmp_path],
                   check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["picks_physical"], report["picks_saved"]) == (1, 1)
    assert ("active_fraction" in report) == (directory.name != "files_1")
