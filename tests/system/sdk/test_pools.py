"""Several pools in one cluster of real brains."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from arm_driver import (
    list_picked_tasks, run_until, run_until_cloud_control, run_until_saved, start_runtime,
    submit_task)
from fleetbrain.robot import CommandSource
from guide_example import run_guide_example
from local_cluster import LocalCluster, run_fleetbrain, wait_until
from toy_arm import JOINTS, ToyArm


@pytest.fixture
def cluster(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """Brain 0 is in the default pool, brains 1 and 2 are in "fast", and "spare" is empty."""
    cluster = create_cluster()
    cluster.edit_config("[tasks]", "[pools.spare]\n[pools.fast.control]\nrate_hz = 20\n[tasks]")
    for brain_id in (1, 2):
        table = f"[[brains]]\nid = {brain_id}\n"
        cluster.edit_config(table, table + 'pool = "fast"\n')
    cluster.bootstrap_brains()
    cluster.start_brains()
    return cluster


def enroll_in_pool(cluster: LocalCluster, pool: str) -> None:
    cluster.run_command("robot", "enroll", "north", 0, "--pool", pool,
                        "--output-directory", cluster.directory)


def wait_for_owner(arm: ToyArm) -> int:
    """Returns the owner once it has sent a chunk."""
    count = arm.runtime.get_status().counters.accepted_chunk_count
    run_until(arm, lambda _: arm.runtime.get_status().counters.accepted_chunk_count > count + 3)
    return arm.runtime.get_status().owner_id


def get_robot(cluster: LocalCluster) -> Any:
    return cluster.run_json_command("robot", "show", "north", 0)


def test_guide_example_picks_with_two_models(tmp_path: Path) -> None:
    output = run_guide_example("pools.md", "/tmp/arm", tmp_path, "robot_integration.md")
    assert re.search(r"Z +0 +\d+ +t1\b", output) and re.search(r"Z +1 +\d+ +t2\b", output), output
    assert re.search(r"north +learned +1 +1 ", output), output


def test_robot_fails_over_only_within_its_pool(cluster: LocalCluster) -> None:
    enroll_in_pool(cluster, "fast")
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        owner_id = wait_for_owner(arm)
        assert owner_id in (1, 2)
        cluster.stop_brain(owner_id)
        assert wait_for_owner(arm) == 3 - owner_id
        submit_task(cluster, "t1")
        run_until_saved(arm, 1)
        assert list_picked_tasks(cluster) == ["t1"]
        robot = get_robot(cluster)
        assert robot["pool"] == "fast" and (robot["standby"] or {}).get("brain") != 0
    enroll_in_pool(cluster, "default")
    with start_runtime(cluster) as runtime:
        assert wait_for_owner(ToyArm(runtime)) == 0


def test_robot_leaves_a_brain_that_restarts_in_another_pool(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        assert wait_for_owner(arm) == 0
        cluster.edit_config('id = 1\npool = "fast"\n', "id = 1\n")
        cluster.edit_config("[[brains]]\nid = 0\n", '[[brains]]\nid = 0\npool = "fast"\n')
        assert "pool of brain 0 needs a restart" in cluster.run_command(
            "config", "reload", expected_status=1).stdout
        cluster.stop_brains()
        run_until(arm, lambda tick: tick.source == CommandSource.FALLBACK)
        cluster.start_brains()
        assert wait_for_owner(arm) == 1


def test_robot_keeps_its_pool_through_an_enrollment_and_a_restore(cluster: LocalCluster) -> None:
    backup_path = cluster.directory / "backup"
    cluster.run_command("ledger", "backup", "north", backup_path)
    enroll_in_pool(cluster, "fast")
    cluster.run_command("robot", "enroll", "north", 0, "--output-directory", cluster.directory)
    cluster.restore_site(backup_path)
    with start_runtime(cluster) as runtime:
        assert wait_for_owner(ToyArm(runtime)) in (1, 2)


def test_unknown_pool_is_refused_and_changes_nothing(cluster: LocalCluster) -> None:
    expected = 'unknown pool "Fast"; the configuration has: default, fast, spare'
    for arguments in (["robot", "enroll", "north", 0, "--pool", "Fast"],
                      ["task", "submit", "north", "t1", "--label", "pool=Fast"],
                      ["brain", "--join", f"{cluster.host}:{cluster.base_port + 1}",
                       "--pool", "Fast"]):
        assert expected in cluster.run_command(*arguments, expected_status=1).stderr
    response = cluster.send_request("POST", "/v1/sites/north/robots/0/enroll", {"pool": "Fast"})
    assert response.status == 400 and response.parse_json()["detail"] == expected
    assert cluster.run_json_command("robot", "list", "north") == []
    assert cluster.run_json_command("task", "list", "north") == []


def test_joining_brain_needs_the_policy_and_the_joints_of_its_pool(cluster: LocalCluster) -> None:
    path = cluster.directory / "joining.toml"
    for text, expected in (
            ("", "has no [pools.fast.policy] table"),
            ('[[pools.fast.policy.joints]]\nname = "elbow"\ntype = "continuous"\n'
             "max_velocity = 1\nmax_acceleration = 1\n", 'first at joint "elbow"')):
        path.write_text(text)
        assert expected in run_fleetbrain(
            "brain", "--config", path, "--join", f"{cluster.host}:{cluster.base_port + 1}",
            "--pool", "fast", expected_status=1).stderr


def test_robot_with_other_joints_or_an_empty_pool_is_explained(cluster: LocalCluster) -> None:
    enroll_in_pool(cluster, "fast")
    joints = [JOINTS[1], JOINTS[0], *JOINTS[2:]]
    with start_runtime(cluster, joints) as runtime:
        run_until(ToyArm(runtime), lambda _: "at index 0" in runtime.get_status().refusal)
    enroll_in_pool(cluster, "spare")
    with start_runtime(cluster):
        expected = "no brain of its pool spare can serve it"
        wait_until(lambda: get_robot(cluster)["reason"] == expected)


def test_operators_see_each_pool(cluster: LocalCluster) -> None:
    def count_brains_and_robots() -> dict[str, tuple[int, int]]:
        [site] = cluster.run_json_command("status")["sites"]
        return {pool["name"]: (pool["brains"], sum(pool["robots"].values()))
                for pool in site["pools"]}

    enroll_in_pool(cluster, "fast")
    with start_runtime(cluster) as runtime:
        run_until_cloud_control(ToyArm(runtime))
        wait_until(lambda: count_brains_and_robots() == {
            "default": (1, 0), "fast": (2, 1), "spare": (0, 0)})
    brains = cluster.run_json_command("brain", "list")
    assert [brain["pool"] for brain in brains] == ["default", "fast", "fast"]
    metrics = cluster.send_request("GET", "/metrics", brain_id=cluster.find_leader()).text
    assert re.search(r'fleetbrain_site_zone_brains\{.*pool="fast".*\} 2', metrics)
