"""Changes to a cluster while its fleet works, judged by the checker."""

import signal
from collections.abc import Callable
from typing import Any

from fleet_run import FleetRun
from local_cluster import LocalCluster, wait_until

CreateCluster = Callable[..., LocalCluster]


def get_robot_counts(cluster: LocalCluster) -> dict[int, int]:
    return {brain["id"]: brain.get("robots", 0)
            for brain in cluster.run_json_command("brain", "list")}


def assert_no_arm_noticed(run: FleetRun) -> dict[str, Any]:
    assert not run.has_reached_phase("draining"), "the change ended after the measured time"
    report = run.wait_for_report()
    assert report["avoidable_fallback_ppm"] == 0
    assert report["picks_saved"] == report["picks_physical"] > 0
    return report


def test_rolling_restart_costs_no_fallback_tick(create_cluster: CreateCluster) -> None:
    cluster = create_cluster(brain_count=4)
    cluster.bootstrap_brains()
    cluster.start_brains()
    with FleetRun(cluster, "north", robot_count=60, duration_s=20) as run:
        run.wait_for_phase("measuring")
        for brain_id in range(4):
            assert cluster.stop_brain(brain_id, signal.SIGTERM) == 0
            assert "drain_timed_out" not in cluster.get_log_path(brain_id).read_text()
            cluster.start_brains()
        assert assert_no_arm_noticed(run)["owner_changes_per_robot"] >= 1


def test_brains_are_added_and_removed(create_cluster: CreateCluster) -> None:
    cluster = create_cluster(brain_count=5)
    cluster.bootstrap_brains()
    added_table = cluster.remove_brain_table(4)
    for brain_id in range(4):
        cluster.start_brain(brain_id)
    with FleetRun(cluster, "north", robot_count=80, duration_s=25) as run:
        run.wait_for_phase("measuring")
        cluster.config_path.write_text(cluster.config_path.read_text() + added_table)
        cluster.start_brain(4)
        cluster.run_command("config", "reload")
        wait_until(lambda: get_robot_counts(cluster)[4] > 0)

        cluster.run_command("brain", "drain", 3)
        assert cluster.stop_brain(3, signal.SIGTERM) == 0
        cluster.remove_brain_table(3)
        cluster.run_command("config", "reload")
        wait_until(lambda: sum(get_robot_counts(cluster).values()) == 80)
        assert_no_arm_noticed(run)


def test_a_site_is_added(cluster: LocalCluster) -> None:
    with FleetRun(cluster, "north", robot_count=30, duration_s=15) as north_run:
        north_run.wait_for_phase("measuring")
        cluster.run_command("site", "add", "south", "--expected-robots", 20)
        cluster.run_command("config", "reload")
        cluster.run_command("ledger", "bootstrap", "south")
        with FleetRun(cluster, "south", robot_count=20, duration_s=8) as south_run:
            south_run.wait_for_phase("measuring")
            wait_until(lambda: [site["cloud"] for site in
                                cluster.run_json_command("status")["sites"]] == [30, 20])
            assert_no_arm_noticed(north_run)
            assert south_run.wait_for_report()["picks_saved"] > 0
