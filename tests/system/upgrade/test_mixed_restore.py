"""Restores a site whose replicas run different builds: scripts/test_upgrade.sh."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until
from releases import RELEASES, Release


def restore_replica(cluster: LocalCluster, path: Path, brain_id: int) -> None:
    shutil.rmtree(cluster.get_data_directory(brain_id))
    cluster.run_command("ledger", "restore", "north", path, "--id", brain_id,
                        "--data-directory", cluster.get_data_directory(brain_id))


def restore_mixed_site(create_cluster: Callable[..., LocalCluster], release: Release,
                       released_count: int, uses_released_cli: bool) -> LocalCluster:
    cluster = create_cluster(binary_directory=release.binary_directory)
    cluster.bootstrap_brains()
    cluster.start_brains()
    assert cluster.send_request("POST", "/v1/sites/north/tasks", {"id": "saved"}).status == 201
    path = cluster.directory / "north.backup"
    cluster.run_command("ledger", "backup", "north", path)
    cluster.stop_brains()
    builds = [release.binary_directory] * released_count + [BINARY_DIRECTORY] * (3 - released_count)
    for brain_id, build in enumerate(builds):
        cluster.binary_directory = build if uses_released_cli else BINARY_DIRECTORY
        restore_replica(cluster, path, brain_id)
    for brain_id, build in enumerate(builds):
        cluster.binary_directory = build
        cluster.start_brain(brain_id)
    return cluster


@pytest.mark.parametrize("uses_released_cli", [False, True])
@pytest.mark.parametrize("released_count", [1, 2])
@pytest.mark.parametrize("release", RELEASES[:2], ids=lambda release: release.version)
def test_status_names_the_brains_to_upgrade(create_cluster: Callable[..., LocalCluster],
                                            release: Release, released_count: int,
                                            uses_released_cli: bool) -> None:
    cluster = restore_mixed_site(create_cluster, release, released_count, uses_released_cli)
    wait_until(lambda: f"brain 0 supports up to {release.ledger_version}; upgrade that brain" in
               cluster.run_command("ledger", "status", "north").stdout)
    if uses_released_cli:  # The old replicas run, and must get no vote: they would start no hold.
        wait_until(lambda: "version mismatch" in cluster.get_log_path(2).read_text())
    assert cluster.run_json_command("ledger", "status", "north")["leader"] is None

    # The steps of docs/upgrades.md.
    cluster.stop_brains()
    for brain_id in range(released_count if uses_released_cli else 0):
        restore_replica(cluster, cluster.directory / "north.backup", brain_id)
    cluster.start_brains()
    assert cluster.send_request("GET", "/v1/sites/north/tasks/saved").status == 200


@pytest.mark.parametrize("uses_released_cli", [False, True])
@pytest.mark.parametrize("released_count", [1, 2])
@pytest.mark.parametrize("release", RELEASES[2:], ids=lambda release: release.version)
def test_site_holds_if_every_build_can(create_cluster: Callable[..., LocalCluster],
                                       release: Release, released_count: int,
                                       uses_released_cli: bool) -> None:
    cluster = restore_mixed_site(create_cluster, release, released_count, uses_released_cli)
    cluster.wait_until_ready()
    wait_until(lambda: cluster.send_request("GET", "/v1/sites/north/status").parse_json()
               .get("hold"))
    assert cluster.run_json_command("task", "show", "north", "saved")["state"] == "queued"
