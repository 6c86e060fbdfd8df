"""The records in revoked_keys/ must stop an old or foreign ledger, and never a healthy one."""

import re
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest

from local_cluster import LocalCluster, wait_until
from record_files import list_records
from test_ledger_histories import (
    FORCE_RECOVERY, get_quarantined_stores, get_site_generation, submit_tasks)
from test_ledger_operations import LEDGER, get_hold, get_status, read_task_states

DECLARE_LOST = ("ledger", "declare-lost", "north", 2, "--disks-not-rolled-back")
RESUME = ("ledger", "resume", "north")


def separate_secrets(cluster: LocalCluster, brain_id: int) -> None:
    """From its next start, the brain has its own copy of the configuration file and secrets/."""
    directory = cluster.directory / f"host-{brain_id}"
    shutil.copytree(cluster.directory / "secrets", directory / "secrets")
    cluster.brain_config_paths[brain_id] = Path(shutil.copy(cluster.config_path, directory))


def wait_for_detail(cluster: LocalCluster, brain_ids: Iterable[int], expected_text: str) -> None:
    expected_ids = set(brain_ids)
    wait_until(lambda: expected_ids <= {
        replica["brain"] for replica in cluster.send_request("GET", LEDGER).parse_json()["replicas"]
        if expected_text in (replica["detail"] or "")})


def force_recovery_on_brain_2(cluster: LocalCluster) -> int:
    """Returns the new generation. Only brain 2 runs afterwards."""
    cluster.stop_brains()
    cluster.start_brain(2)
    cluster.run_command(*FORCE_RECOVERY)
    cluster.run_command(*RESUME)
    return get_site_generation(cluster)


@pytest.mark.parametrize("trigger", ["declare_lost", "empty_disk"])
def test_replaced_history_returns_only_with_a_hold(cluster: LocalCluster, trigger: str) -> None:
    expected_states = submit_tasks(cluster, "task", 3)
    if trigger == "empty_disk":
        separate_secrets(cluster, 2)
    generation = force_recovery_on_brain_2(cluster)
    cluster.stop_brains()
    shutil.rmtree(cluster.get_data_directory(2))
    for brain_id in range(3 if trigger == "empty_disk" else 2):
        cluster.start_brain(brain_id)
    expected_text = f"the site continued in generation={generation}"
    wait_for_detail(cluster, (0, 1), expected_text)
    if trigger == "declare_lost":
        assert expected_text in cluster.run_command(*DECLARE_LOST, expected_status=1).stderr
    assert get_status(cluster)["leader"] is None
    cluster.run_command(*FORCE_RECOVERY)
    assert get_site_generation(cluster) > generation
    assert get_hold(cluster)
    assert read_task_states(cluster) == expected_states


def test_quorum_that_outlasts_a_drill_restarts(
        cluster: LocalCluster, create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    expected_states = submit_tasks(cluster, "task", 3)
    cluster.run_command("ledger", "backup", "north", tmp_path / "backup")
    drill = create_cluster(brain_count=1, replica_count=1)
    (cluster.directory / "secrets/revoked_keys").mkdir(exist_ok=True)
    (drill.directory / "secrets/revoked_keys").symlink_to(
        cluster.directory / "secrets/revoked_keys")
    drill.start_brain(0)
    drill.restore_site(tmp_path / "backup")
    record = f"v1-site-0-terms-0-{get_site_generation(drill)}.history"
    wait_until(lambda: list_records(cluster.directory / "secrets", record))
    cluster.stop_brains()
    cluster.start_brains()
    assert get_hold(cluster) is None
    assert read_task_states(cluster) == expected_states


@pytest.mark.parametrize("shares_secrets", [True, False])
def test_reinstated_history_survives_a_power_cut(cluster: LocalCluster,
                                                 shares_secrets: bool) -> None:
    expected_states = submit_tasks(cluster, "first", 2)
    if not shares_secrets:
        separate_secrets(cluster, 2)
    force_recovery_on_brain_2(cluster)
    for brain_id in (0, 1):
        cluster.start_brain(brain_id)
    wait_until(lambda: get_quarantined_stores(cluster) == [[1], [1], []])
    cluster.stop_brains()
    for brain_id in (0, 1):
        cluster.run_command("ledger", "reinstate", "north", 1, "--id", brain_id,
                            "--data-directory", cluster.get_data_directory(brain_id))
        cluster.start_brain(brain_id)
    cluster.run_command(*DECLARE_LOST)
    cluster.run_command(*RESUME)
    generation = get_site_generation(cluster)
    expected_states |= submit_tasks(cluster, "second", 20)
    cluster.stop_brains()
    for brain_id in range(3):
        cluster.start_brain(brain_id)
    wait_until(lambda: "ledger choose" in
               cluster.send_request("GET", "/v1/brain", brain_id=2).text)
    assert get_site_generation(cluster) == generation
    cluster.run_command("ledger", "choose", "north", 0)
    wait_until((cluster.get_data_directory(2) / "site-0.quarantined-1").exists)
    assert get_site_generation(cluster) == generation
    assert read_task_states(cluster) == expected_states


@pytest.mark.parametrize("link_target", ["fleetbrain.toml", "unmounted"])
def test_recovery_waits_for_unreadable_records(cluster: LocalCluster, link_target: str) -> None:
    submit_tasks(cluster, "task", 1)
    cluster.stop_brain(2)
    cluster.run_command("robot", "disable", "north", 5)
    cluster.stop_brains()
    records = cluster.directory / "secrets/revoked_keys"
    moved_records = records.rename(cluster.directory / "moved_records")
    records.symlink_to(cluster.directory / link_target)
    cluster.start_brain(2)
    wait_for_detail(cluster, [2], f"cannot list {records}")
    assert "cannot list" in cluster.run_command(*FORCE_RECOVERY, expected_status=1).stderr
    records.unlink()
    moved_records.rename(records)
    wait_for_detail(cluster, [2], "no answer from members")
    cluster.run_command(*FORCE_RECOVERY)
    assert cluster.run_json_command("robot", "show", "north", 5)["mode"] == "disabled"


def test_new_ledger_does_not_start_beside_the_records_of_another(cluster: LocalCluster) -> None:
    cluster.run_command("robot", "disable", "north", 5)
    cluster.stop_brains()
    shutil.rmtree(cluster.directory / "data")
    cluster.bootstrap_brains()
    for brain_id in range(3):
        cluster.start_brain(brain_id)
    wait_for_detail(cluster, range(3), "records of an earlier ledger with this site's id")
    (cluster.directory / "secrets/revoked_keys").rename(cluster.directory / "moved_records")
    cluster.wait_until_ready()
    assert submit_tasks(cluster, "task", 1) == read_task_states(cluster)


def test_site_add_does_not_reuse_the_id_of_a_removed_site(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    original_text = cluster.config_path.read_text()
    pilot_id = cluster.run_json_command("site", "add", "pilot")["id"]
    cluster.config_path.write_text(original_text)
    south_id = cluster.run_json_command("site", "add", "south")["id"]
    assert south_id != pilot_id
    assert re.search(rf'id = {south_id}\nname = "south"', cluster.config_path.read_text())
