"""Rollouts of model versions in a cluster of real brains."""

import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from fleet_run import FleetRun
from fleetbrain.client import ApiError, Client, Stage
from guide_example import run_guide_example
from local_cluster import LocalCluster, wait_until

VERSIONS = """kind = "simulated"
version = "v1"
versions.v2.simulated.warm_up_ms = 300
versions.crashing.simulated.effect = "crash"
"""
# Other processes compete for the cores, so only a crash may stop a rollout.
ROLLOUT_OPTIONS = ["--stage-duration", 1, "--max-slowdown", 10_000, "--wait"]


@pytest.fixture
def cluster(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    cluster = create_cluster()
    cluster.edit_config('kind = "simulated"', VERSIONS)
    cluster.bootstrap_brains()
    cluster.start_brains()
    wait_until(lambda: count_brains(cluster) == {"v1": 3})
    return cluster


def get_model(cluster: LocalCluster) -> Any:
    return cluster.run_json_command("model", "status")[0]


def count_brains(cluster: LocalCluster) -> dict[str, int]:
    return {entry["version"]: entry["brains"] for entry in get_model(cluster)["versions"]
            if entry["brains"]}


def test_guide_example_replaces_a_neural_network(tmp_path: Path) -> None:
    output = run_guide_example("rollouts.md", "/tmp/rollout", tmp_path)
    assert "on 50% of the robots, and waits for `fleetbrain model approve`" in output, output
    assert "too few attempts to compare" in output, output
    assert re.search(r"main +v2 +2 .*\nmain: the rollout from v1 to v2 is complete", output), output


def test_version_outlasts_a_restart_of_all_brains_until_a_rollback(cluster: LocalCluster) -> None:
    cluster.run_command("model", "rollout", "v2", "--stages", 100, "--min-attempts", 0,
                        *ROLLOUT_OPTIONS)
    assert count_brains(cluster) == {"v2": 3}
    cluster.stop_brains()
    cluster.start_brains()
    wait_until(lambda: count_brains(cluster) == {"v2": 3})
    assert "is rolled back" in cluster.run_command("model", "rollback", "--wait").stdout
    assert count_brains(cluster) == {"v1": 3}


def test_crashing_canary_is_rolled_back_and_quarantines_no_robot(cluster: LocalCluster) -> None:
    with FleetRun(cluster, "north", robot_count=6, duration_s=600, tasks_per_robot_hour=900):
        result = cluster.run_command("model", "rollout", "crashing", "--stages", "30,100",
                                     *ROLLOUT_OPTIONS, expected_status=1)
        assert re.search(r"has stopped: on brain \d, version crashing", result.stderr)
        assert count_brains(cluster) == {"v1": 3}
        assert cluster.run_json_command("robot", "list", "north", "--mode", "quarantined") == []
    metrics = cluster.send_request("GET", "/metrics", brain_id=cluster.find_leader()).text
    labels = 'site="north",pool="default",model_version='
    assert f'fleetbrain_site_rollout_stopped{{{labels}"crashing",rollout="1"}} 1' in metrics
    assert f'fleetbrain_site_version_brains{{{labels}"v1"}} 3' in metrics
    assert 'fleetbrain_site_pool_queued_tasks{site="north",pool="default"} 0' in metrics
    assert re.search(r"default +v1 ", cluster.run_command("brain", "list").stdout)


def test_python_client_runs_a_rollout(cluster: LocalCluster) -> None:
    client = Client(cluster.get_api_url(), cluster.token, "north")
    with client, FleetRun(cluster, "north", robot_count=2, duration_s=600,
                          tasks_per_robot_hour=900):
        with pytest.raises(ApiError, match="does not declare version v3"):
            client.start_rollout("v3")
        client.start_rollout("v2", robots=[1], stages=[Stage(100)], stage_duration_s=0,
                             min_attempts=1, max_slowdown_percent=10_000)
        rollout = wait_until(lambda: (rollout := client.get_model().rollout) and
                             (rollout if rollout.waits_for == "approval" else None))
        assert rollout.stages == (Stage(0, hold=True), Stage(100))
        pick = wait_until(lambda: next((pick for pick in client.read_picks().picks
                                        if pick.model_versions == ("v2",)), None))
        assert client.get_task(pick.task_id).attempts[-1].model_versions == ("v2",)
        comparison = client.compare_versions()
        assert (comparison.candidate.version, comparison.success_verdict) == ("v2", "too_few")
        approved = client.approve_rollout(rollout).rollout
        assert approved and approved.stage == 1
        stopped = client.roll_back_version("v2", reason="test").rollout
        assert stopped and stopped.stop_reason == "an operator has rolled it back"


def test_model_that_does_not_load_stops_its_rollout(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    program = "from fleetbrain.policy import serve_policy; serve_policy(lambda b: [None] * len(b))"
    cluster.edit_config('kind = "simulated"', f"""kind = "python"
version = "v1"
python.command = ["{sys.executable}", "-c", "{program}"]
versions.v2.python.command = ["false"]
""")
    cluster.bootstrap_brains()
    cluster.start_brains()
    wait_until(lambda: count_brains(cluster) == {"v1": 3})
    result = cluster.run_command("model", "rollout", "v2", *ROLLOUT_OPTIONS, expected_status=1)
    assert "version v2 did not load" in result.stderr
    assert count_brains(cluster) == {"v1": 3}


def test_stop_reason_names_the_exception_of_a_failed_warm_up(
        create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster()
    program = "from fleetbrain.policy import *; serve_policy(lambda b: [{}] * len(b))"
    oversized_chunk = "Chunk(b[0].committed_positions[-1:], 0.05, state=bytes(20000))"
    cluster.edit_config('kind = "simulated"', f"""kind = "python"
version = "v1"
python.command = ["{sys.executable}", "-c", "{program.format(None)}"]
versions.v2.python.command = ["{sys.executable}", "-c", "{program.format(oversized_chunk)}"]
""")
    cluster.bootstrap_brains()
    cluster.start_brains()
    wait_until(lambda: count_brains(cluster) == {"v1": 3})
    result = cluster.run_command("model", "rollout", "v2", *ROLLOUT_OPTIONS, expected_status=1)
    assert "ValueError: Chunk.state has 20000 bytes, expected at most 16384" in result.stderr


def test_wrong_request_is_explained_and_changes_nothing(cluster: LocalCluster) -> None:
    for arguments, expected in (
            (["rollout", "v3"], "does not declare version v3; it has: crashing, v1, v2"),
            (["rollout", "v1"], "the pool runs version v1 already"),
            (["rollout", "v2", "--stages", "50,10"], "stages[1].percent must exceed 50"),
            (["rollout", "v2", "--stages", "50"], "must have percent=100"),
            (["rollout", "v2", "--robots", "south:1"], "robots[0].site must name a site"),
            (["rollout", "v2", "--pool", "heavy"], 'unknown pool "heavy"'),
            (["approve"], "no rollout is running"),
            (["rollback"], "the pool has had no rollout"),
            (["compare", "v1", "v3"], "among the pool's versions")):
        assert expected in cluster.run_command("model", *arguments, expected_status=1).stderr
    assert get_model(cluster)["rollout"] is None
