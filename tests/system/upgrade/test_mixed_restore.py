"""Restores a site whose replicas run different builds: scripts/test_upgrade.sh."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until
from releases import PREVIOUS_RELEASE


def restore_replica(cluster: LocalCluster, path: Path, brain_id: int) -> None:
    shutil.rmtree(cluster.get_data_directory(brain_id))
    cluster.run_command("ledger", "restore", "north", path, "--id", brain_id,
                        "--data-directory", cluster.get_data_directory(brain_id))


def restore_mixed_site(create_cluster: Callable[..., LocalCluster], released_count: int,
                       uses_released_cli: bool) -> LocalCluster:
    cluster = create_cluster(binary_directory=PREVIOUS_RELEASE.binary_directory)
    cluster.bootstrap_brains()
    cluster.start_brains()
    assert cluster.send_request("POST", "/v1/sites/north/tasks", {"id": "saved"}).status == 201
    path = cluster.directory / "north.backup"
    cluster.run_command("ledger", "backup", "north", path)
    cluster.stop_brains()
    builds = ([PREVIOUS_RELEASE.binary_directory] * released_count +
              [BINARY_DIRECTORY] * (3 - released_count))
    for brain_id, build in enumerate(builds):
        cluster.binary_directory = build if uses_released_cli else BINARY_DIRECTORY
        restore_replica(cluster, path, brain_id)
    for brain_id, build in enumerate(builds):
        cluster.binary_directory = build
        cluster.start_brain(brain_id)
    return cluster


@pytest.mark.parametrize("uses_released_cli", [False, True])
@pytest.mark.parametrize("released_count", [1, 2])
def test_mixed_site_holds_after_a_restore(create_cluster: Callable[..., LocalCluster],
                                          released_count: int, uses_released_cli: bool) -> None:
    cluster = restore_mixed_site(create_cluster, released_count, uses_released_cli)
    cluster.wait_until_ready()
    wait_until(lambda: cluster.send_request("GET", "/v1/sites/north/status").parse_json()
               .get("hold"))
    assert cluster.run_json_command("task", "show", "north", "saved")["state"] == "queued"
