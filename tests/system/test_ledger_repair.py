"""Repairs of a ledger while simulated arms work, judged by the checker."""

import re
from collections.abc import Callable
from pathlib import Path

from fleet_run import FleetRun, read_report
from local_cluster import LocalCluster, wait_until
from test_ledger_operations import get_hold

ROBOT_COUNT = 12


def start_fleet(cluster: LocalCluster, duration_s: float) -> FleetRun:
    return FleetRun(cluster, "north", ROBOT_COUNT, duration_s, tasks_per_robot_hour=700)


def wait_for_picks(cluster: LocalCluster) -> None:
    response = cluster.send_request("GET", "/v1/sites/north/picks?after=end&wait=55")
    assert response.parse_json()["picks"]


def resume_new_generation(cluster: LocalCluster) -> None:
    """Resumes the site once every robot is under cloud control in its generation."""
    generation = cluster.run_json_command("ledger", "status", "north")["generation"]
    assert generation > 0
    wait_until(lambda: [(int(robot["owner"]["epoch"]) - 2**60) >> 30 for robot in
                        cluster.send_request("GET", "/v1/sites/north/robots?mode=cloud")
                        .parse_json().get("robots", []) if robot["owner"]]
               == [generation] * ROBOT_COUNT)
    wait_until(lambda: not get_hold(cluster)["robots"])
    cluster.run_command("ledger", "resume", "north")


def test_replacement_costs_no_fallback_tick(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster(brain_count=4)
    cluster.bootstrap_brains()
    cluster.start_brains()
    [new_id] = set(range(4)) - set(cluster.run_json_command("ledger", "status", "north")["members"])
    with start_fleet(cluster, duration_s=10) as run:
        run.wait_for_phase("measuring")
        old_id = cluster.find_leader()
        cluster.stop_brain(old_id)
        cluster.run_command("ledger", "replace", "north", old_id, new_id)
        report = run.wait_for_report()
    assert report["avoidable_fallback_ppm"] == 0
    assert report["picks_saved"] == report["picks_physical"] > 0


def test_fleet_continues_after_forced_recovery(cluster: LocalCluster) -> None:
    with start_fleet(cluster, duration_s=15) as run:
        wait_for_picks(cluster)
        survivor_id = cluster.find_leader()
        for brain_id in set(range(3)) - {survivor_id}:
            cluster.stop_brain(brain_id)
        wait_until(lambda: cluster.run_json_command("ledger", "status", "north")["leader"] is None)
        cluster.run_command("ledger", "force-recover", "north", "--accept-data-loss")
        resume_new_generation(cluster)
        wait_for_picks(cluster)
        # The survivor was the leader, so it holds every acknowledged write.
        assert run.wait_for_report()["picks_saved"] > 0


def test_fleet_continues_after_restore(cluster: LocalCluster, tmp_path: Path) -> None:
    with start_fleet(cluster, duration_s=15) as run:
        wait_for_picks(cluster)
        backed_up_tasks = [f"north/{task['id']}"
                           for task in cluster.run_json_command("task", "list", "north")]
        cluster.run_command("ledger", "backup", "north", tmp_path / "backup")
        for _ in range(5):
            wait_for_picks(cluster)
        cluster.restore_site(tmp_path / "backup")
        resume_new_generation(cluster)
        wait_for_picks(cluster)
        run.process.wait(300)
    # The checker reports the tasks and picks that the backup lacks. Nothing else may be wrong.
    violations = read_report(run.output_directory)["violations"]
    assert {violation["promise"] for violation in violations} <= {"P3", "P5"}
    assert not [violation for violation in violations if violation["task"] in backed_up_tasks
                and re.search("moved already|second physical|permit|not in the final read",
                              violation["message"])]
