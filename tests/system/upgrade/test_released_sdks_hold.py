"""Runs an arm with each released SDK against a current brain with idle = "hold"."""

from collections.abc import Callable
from typing import Any

import pytest

from local_cluster import LocalCluster, wait_until
from releases import SDK_RELEASES, Release, run_arm


@pytest.mark.parametrize("release", SDK_RELEASES)
def test_arm_is_held_between_its_tasks(create_cluster: Callable[..., LocalCluster],
                                       release: Release) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.edit_config('# idle = "hold"', 'idle = "hold"')
    cluster.bootstrap_brains()
    cluster.start_brains()
    cluster.run_command("robot", "enroll", "north", 0, "--output-directory", cluster.directory)

    def get_json(path: str) -> Any:
        return cluster.send_request("GET", path).parse_json()

    with run_arm(cluster, 0, release, release.directory):
        for task_id in ("first", "second"):
            wait_until(lambda: get_json("/v1/brain")["held_robots"] == 1)
            before = get_json("/v1/brain")
            wait_until(lambda: get_json("/v1/brain")["held_chunks"] >= before["held_chunks"] + 5)
            assert get_json("/v1/brain")["chunks"] == before["chunks"]
            cluster.run_command("task", "submit", "north", task_id)
            wait_until(lambda: get_json(f"/v1/sites/north/tasks/{task_id}")["state"] == "picked")
            assert get_json("/v1/brain")["chunks"] > before["chunks"]
