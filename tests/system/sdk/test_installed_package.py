"""The installed CMake package, used from outside the checkout."""

import subprocess
from pathlib import Path

from arm_driver import enroll_robot, list_picked_tasks, submit_task
from local_cluster import BINARY_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_S, LocalCluster


def test_control_loop_example_completes_a_pick(cluster: LocalCluster, tmp_path: Path) -> None:
    subprocess.run([SOURCE_DIRECTORY / "scripts/build_sdk_example.sh", BINARY_DIRECTORY.parent,
                    tmp_path], check=True)
    assert len((tmp_path / "source/control_loop.cpp").read_text().splitlines()) < 60
    for path in (tmp_path / "prefix").rglob("*.cmake"):
        assert str(SOURCE_DIRECTORY) not in path.read_text()

    submit_task(cluster, "t1")
    subprocess.run([tmp_path / "build/control_loop", *enroll_robot(cluster)], check=True,
                   timeout=TIMEOUT_S)
    assert list_picked_tasks(cluster) == ["t1"]
