"""`brain check-restart` refuses a restart that would cost a site its quorum."""

import re
import signal
import socket
from collections.abc import Callable

import pytest

from fleet_run import FleetRun
from local_cluster import LocalCluster, wait_until

StartCluster = Callable[[int, int], LocalCluster]


@pytest.fixture
def start_cluster(create_cluster: Callable[..., LocalCluster]) -> StartCluster:
    def start_brains(brain_count: int, replica_count: int) -> LocalCluster:
        cluster = create_cluster(brain_count=brain_count, replica_count=replica_count)
        cluster.bootstrap_brains()
        cluster.start_brains()
        return cluster

    return start_brains


def get_refusal(cluster: LocalCluster, brain_id: int, *options: str) -> str:
    return cluster.run_command("brain", "check-restart", brain_id, "--timeout", 2, *options,
                               expected_status=1).stderr


def test_refuses_a_member_that_the_quorum_needs(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, 5)
    members = cluster.run_json_command("ledger", "status", "north")["members"]
    [other_id] = set(range(6)) - set(members)
    cluster.stop_brain(members[0])
    cluster.run_command("brain", "check-restart", members[1])

    cluster.stop_brain(members[1])
    for options in ([], ["--accept-outage"]):
        assert (f"site north its quorum: it needs 3 of its 5 members, and 2 would remain; first "
                f"repair or replace brain {members[0]}, {members[1]}"
                in get_refusal(cluster, members[2], *options))
    for brain_id in (members[0], other_id):
        cluster.run_command("brain", "check-restart", brain_id)

    cluster.start_brain(members[1])
    cluster.run_command("brain", "check-restart", members[2])


def test_a_stopped_replica_does_not_count(cluster: LocalCluster) -> None:
    cluster.stop_brain(0)
    store_path = cluster.get_data_directory(0) / "site-0"
    store_path.rename(cluster.directory / "store")
    store_path.touch()
    cluster.start_brain(0)
    assert "replace brain 0" in get_refusal(cluster, 1)
    cluster.run_command("brain", "check-restart", 0)


def test_a_brain_reports_that_it_is_stopping(cluster: LocalCluster) -> None:
    assert not cluster.run_json_command("brain", "drain", 0)["stopping"]
    cluster.run_command("brain", "resume", 0)
    cluster.edit_config("drain_timeout_s = 20", "drain_timeout_s = 120")
    cluster.run_command("config", "reload")
    # Brain 0 keeps draining while no other brain can take its robot.
    for brain_id in (1, 2):
        cluster.run_command("brain", "drain", brain_id)
    with FleetRun(cluster, "north", robot_count=1, duration_s=300):
        wait_until(lambda: cluster.send_request("GET", "/v1/brain").parse_json()["robots"])
        cluster.processes[0].send_signal(signal.SIGTERM)
        wait_until(lambda: cluster.send_request("GET", "/v1/brain").parse_json()["stopping"])
        assert "replace brain 0" in get_refusal(cluster, 1)
        assert cluster.processes[0].poll() is None
        cluster.run_command("brain", "resume", 1)
        assert cluster.processes.pop(0).wait() == 0


@pytest.mark.parametrize("replica_count", [1, 2])
def test_a_site_without_a_spare_member_needs_accept_outage(start_cluster: StartCluster,
                                                           replica_count: int) -> None:
    cluster = start_cluster(replica_count, replica_count)
    assert "--accept-outage" in get_refusal(cluster, 0)
    cluster.run_command("brain", "check-restart", 0, "--accept-outage")


def test_checks_a_site_that_the_callers_configuration_lacks(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, 1)
    cluster.edit_config('name = "north"', 'name = "south"')
    assert "would cost site north its quorum" in get_refusal(cluster, 0)


def test_refuses_the_only_member_that_the_others_reach(cluster: LocalCluster) -> None:
    leader_id = cluster.run_json_command("ledger", "status", "north")["leader"]
    cluster.run_command("brain", "check-restart", leader_id)
    sender_id, receiver_id = sorted({0, 1, 2} - {leader_id})
    original_text = cluster.config_path.read_text()
    address = re.findall(r'^peer_address = "(.*)"', original_text, re.MULTILINE)[receiver_id]
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        cluster.edit_config(address, f"127.0.0.1:{closed_socket.getsockname()[1]}")
        assert cluster.send_request("POST", "/v1/brain/reload", brain_id=sender_id).status == 200
        cluster.config_path.write_text(original_text)
        wait_until(lambda: sender_id not in cluster.send_request(
            "GET", "/v1/brain", brain_id=receiver_id).parse_json()["connected_members"])
        assert (f"brains {sender_id}, {receiver_id} would remain, but do not reach each other"
                in get_refusal(cluster, leader_id))
        cluster.run_command("brain", "check-restart", sender_id)
    cluster.run_command("config", "reload")
    cluster.run_command("brain", "check-restart", leader_id)
