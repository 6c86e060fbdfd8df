"""Several pools in one cluster of real brains."""

from collections.abc import Callable
from typing import Any

import pytest
from arm_driver import (
    list_picked_tasks, run_until, run_until_cloud_control, run_until_saved, start_runtime,
    submit_task)
from fleetbrain.robot import CommandSource
from local_cluster import LocalCluster, wait_until
from toy_arm import ToyArm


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


def wait_for_owner(arm: ToyArm) -> int:
    """Returns the owner once it has sent a chunk."""
    count = arm.runtime.get_status().counters.accepted_chunk_count
    run_until(arm, lambda _: arm.runtime.get_status().counters.accepted_chunk_count > count + 3)
    return arm.runtime.get_status().owner_id


def get_pools(cluster: LocalCluster) -> dict[str, Any]:
    status = cluster.send_request("GET", "/v1/sites/north/status").parse_json()
    return {pool["name"]: pool for pool in status.get("pools", [])}


def get_model(cluster: LocalCluster, pool: str) -> Any:
    def send_request() -> Any:
        response = cluster.send_request("GET", f"/v1/sites/north/pools/{pool}/model")
        return response.status == 200 and response.parse_json()

    return wait_until(send_request)


def test_robot_fails_over_only_within_its_pool(cluster: LocalCluster) -> None:
    with start_runtime(cluster, pool="fast") as runtime:
        arm = ToyArm(runtime)
        owner_id = wait_for_owner(arm)
        assert owner_id in (1, 2)
        cluster.stop_brain(owner_id)
        assert wait_for_owner(arm) == 3 - owner_id
        submit_task(cluster, "t1")
        run_until_saved(arm, 1)
        assert list_picked_tasks(cluster) == ["t1"]
        robot = cluster.send_request("GET", "/v1/sites/north/robots/0").parse_json()
        assert robot["pool"] == "fast" and (robot["standby"] or {}).get("brain") != 0
    with start_runtime(cluster) as runtime:
        assert wait_for_owner(ToyArm(runtime)) == 0


def test_robot_leaves_a_brain_that_restarts_in_another_pool(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        assert wait_for_owner(arm) == 0
        cluster.stop_brains()
        cluster.edit_config('id = 1\npool = "fast"\n', "id = 1\n")
        cluster.edit_config("[[brains]]\nid = 0\n", '[[brains]]\nid = 0\npool = "fast"\n')
        run_until(arm, lambda tick: tick.source == CommandSource.FALLBACK)
        cluster.start_brains()
        assert wait_for_owner(arm) == 1


def test_unknown_and_empty_pools_are_named(cluster: LocalCluster) -> None:
    with pytest.raises(ValueError, match='pool="a b"'):
        start_runtime(cluster, pool="a b")
    for pool, expected in (("Fast", "pool=Fast is unknown; the cluster has default, fast, spare"),
                           ("spare", "pool=spare is empty")):
        with start_runtime(cluster, pool=pool) as runtime:
            run_until(ToyArm(runtime), lambda _: expected in runtime.get_status().refusal)
    cluster.edit_config('id = 1\npool = "fast"', 'id = 1\npool = "slow"')
    assert 'name "slow"' in cluster.run_command("config", "check", expected_status=1).stderr


def test_operators_see_each_pool(cluster: LocalCluster) -> None:
    with start_runtime(cluster, pool="fast") as runtime:
        run_until_cloud_control(ToyArm(runtime))
        wait_until(lambda: sum(get_pools(cluster).get("fast", {}).get("robots", {}).values()) == 1)
    wait_until(lambda: [pool["serving_brains"] for pool in get_pools(cluster).values()]
               == [1, 2, 0])
    assert [pool["nominal_rate_hz"] for pool in get_pools(cluster).values()] == [10, 20, 10]
    pools = cluster.run_json_command("status")["pools"]
    assert {pool["pool"]: pool["brains"] for pool in pools} == {"default": 1, "fast": 2, "spare": 0}
    metrics = cluster.send_request("GET", "/metrics", brain_id=1).text
    assert 'fleetbrain_pool_info{pool="fast"} 1' in str(metrics)


def test_rollout_stays_within_its_pool(cluster: LocalCluster) -> None:
    cluster.edit_config("[tasks]", "[pools.fast.policy.versions.v2]\n[tasks]")
    cluster.run_command("config", "reload")
    assert "does not declare version=v2" in cluster.run_command(
        "model", "rollout", "v2", expected_status=1).stderr
    with start_runtime(cluster, pool="fast") as runtime:
        arm = ToyArm(runtime)
        run_until_cloud_control(arm)
        cluster.run_command("model", "rollout", "v2", "--pool", "fast", "--stages", 100,
                            "--stage-duration", 0, "--min-attempts", 1, "--max-slowdown", 1_000_000)
        run_until(arm, lambda _: get_model(cluster, "fast")["rollout"]["state"] == "canary")
        submit_task(cluster, "t1")
        run_until(arm, lambda tick: tick.task)
        cluster.stop_brain(runtime.get_status().owner_id)
        run_until_saved(arm, 1)
        wait_until(lambda: get_model(cluster, "fast")["stable_version"] == "v2")
    with start_runtime(cluster) as runtime:
        submit_task(cluster, "t2")
        run_until_saved(ToyArm(runtime), 1)
    picks = cluster.send_request("GET", "/v1/sites/north/picks").parse_json()["picks"]
    assert [pick["model_version"] for pick in picks] == ["v2", "default"]
    assert get_model(cluster, "default")["rollout"] is None


def test_pick_names_the_failed_version_that_it_began_with(cluster: LocalCluster) -> None:
    cluster.edit_config("[tasks]", '[pools.fast.policy]\nidle = "hold"\n'
                        'versions.v2.simulated.effect = "crash"\n[tasks]')
    cluster.run_command("config", "reload")
    with start_runtime(cluster, pool="fast") as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda _: runtime.get_status().counters.accepted_chunk_count > 10)
        cluster.run_command("model", "rollout", "v2", "--pool", "fast")
        run_until(arm, lambda _: get_model(cluster, "fast")["rollout"]["state"] == "canary")
        submit_task(cluster, "t1")
        run_until_saved(arm, 1)
    assert get_model(cluster, "fast")["rollout"]["state"] == "rolled_back"
    [pick] = cluster.send_request("GET", "/v1/sites/north/picks").parse_json()["picks"]
    assert (pick["attempt"], pick["model_version"]) == (1, "v2")
