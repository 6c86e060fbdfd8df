"""An arm with two interfaces, on brains of the last release."""

import sys
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, start_process
from releases import PREVIOUS_RELEASE


def test_previous_brains_follow_an_arm_to_each_interface(tmp_path: Path) -> None:
    python_paths = [BINARY_DIRECTORY.parent / "python", SOURCE_DIRECTORY / "tests/system",
                    SOURCE_DIRECTORY / "examples/toy_arm"]
    process = start_process(
        [sys.executable, "-B", SOURCE_DIRECTORY / "tests/system/sdk/test_second_radio.py",
         "isolate", tmp_path / "cluster", PREVIOUS_RELEASE.binary_directory],
        tmp_path / "log", {"PYTHONPATH": ":".join(map(str, python_paths))})
    assert process.wait() == 0, (tmp_path / "log").read_text()
