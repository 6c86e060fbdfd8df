"""A new brain that forwards to a released leader: scripts/test_upgrade.sh."""

from collections.abc import Callable

import pytest

from local_cluster import BINARY_DIRECTORY, LocalCluster, wait_until
from releases import RELEASES, Release


@pytest.mark.parametrize("release", RELEASES[:2], ids=lambda release: release.version)
def test_old_leader_ignores_no_new_field(create_cluster: Callable[..., LocalCluster],
                                         release: Release) -> None:
    cluster = create_cluster(brain_count=2, replica_count=1,
                             binary_directory=release.binary_directory)
    cluster.bootstrap_brains()
    cluster.start_brains()
    brain_id = 1 - cluster.find_leader()
    cluster.stop_brain(brain_id)
    cluster.binary_directory = BINARY_DIRECTORY
    cluster.start_brain(brain_id)

    def get_status(path: str, body: object = None) -> int:
        method = "POST" if body else "GET"
        return cluster.send_request(method, f"/v1/sites/north/{path}", body, brain_id).status

    wait_until(lambda: get_status("tasks", {"id": "plain"}) < 300)
    assert get_status("tasks", {"id": "labelled", "labels": ["zone=a"]}) == 400
    assert get_status("tasks/labelled") == 404
    assert get_status("tasks?group=wave") == 400
    assert get_status("events") == get_status("counts?time_zone=Europe/Berlin") == 409
    assert get_status("robots/7/enroll", {"key_generation": 0}) == 200
    for query, robot_count in (("", 1), ("?mode=suspended", 0), ("?mode=quarantined", 0)):
        page = cluster.send_request("GET", f"/v1/sites/north/robots{query}", brain_id=brain_id)
        assert len(page.parse_json()["robots"]) == robot_count
