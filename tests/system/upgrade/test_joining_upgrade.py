"""A brain joins during a rolling upgrade, and serves the arms of released SDKs."""

from collections.abc import Callable
from contextlib import ExitStack

import pytest

from local_cluster import BINARY_DIRECTORY, LocalCluster, start_process, wait_until
from releases import PREVIOUS_RELEASE, SDK_RELEASES, Release
from test_rolling_upgrade import (ROBOT_IDS, SITE, restart_brain, run_arms, submit_continuously,
                                  wait_for_every_arm_to_pick)


def count_robots_on_joined_brains(cluster: LocalCluster) -> int:
    brains = cluster.send_request("GET", f"{SITE}/status").parse_json().get("brains", [])
    return sum(brain["site_robots"] for brain in brains if brain.get("joined"))


@pytest.mark.parametrize("sdk_release", SDK_RELEASES)
def test_brain_joins_a_partly_upgraded_cluster(create_cluster: Callable[..., LocalCluster],
                                               sdk_release: Release) -> None:
    cluster = create_cluster(binary_directory=PREVIOUS_RELEASE.binary_directory)
    cluster.bootstrap_brains()
    cluster.start_brains()
    cluster.run_command("robot", "enroll", "north", "0-2", "--output-directory", cluster.directory)
    with ExitStack() as stack:
        stack.enter_context(run_arms(cluster, [sdk_release] * len(ROBOT_IDS)))
        stack.enter_context(submit_continuously(cluster))
        restart_brain(cluster, 0, BINARY_DIRECTORY)
        cluster.wait_until_ready()
        # The first host still runs the release, and the leader is not the brain just restarted.
        hosts = ",".join(f"{cluster.host}:{cluster.base_port + 3 * index + 1}" for index in (1, 0))
        log_path = cluster.directory / "joined.log"
        joined = stack.enter_context(start_process(
            [BINARY_DIRECTORY / "fleetbrain", "brain", "--config", cluster.config_path,
             "--join", hosts], log_path))
        stack.callback(joined.kill)
        wait_until(lambda: '"started"' in log_path.read_text())
        wait_for_every_arm_to_pick(cluster, 0)

        for brain_id in (1, 2):
            restart_brain(cluster, brain_id, BINARY_DIRECTORY)
            cluster.wait_until_ready()
        for brain_id in range(3):
            cluster.run_command("brain", "drain", brain_id)
        wait_until(lambda: count_robots_on_joined_brains(cluster) == len(ROBOT_IDS))
        wait_for_every_arm_to_pick(cluster, 0)
