"""A brain's memory, descriptors and health checks while one client misbehaves."""

import resource
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from local_cluster import TIMEOUT_S, LocalCluster, wait_until

TASKS = "/v1/sites/north/tasks"
OPEN_FILE_LIMIT = 400
PEER_PORT_OFFSET = 1
API_PORT_OFFSET = 2


@pytest.mark.parametrize("port_offset", [API_PORT_OFFSET, PEER_PORT_OFFSET])
def test_silent_connections_leave_descriptors_for_others(
        create_cluster: Callable[..., LocalCluster], port_offset: int) -> None:
    cluster = create_cluster(brain_count=1)
    cluster.bootstrap_brains()
    cluster.start_brains()
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_NOFILE,
                     (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
    cluster.run_command("config", "reload")
    with ExitStack() as stack:
        for _ in range(2 * OPEN_FILE_LIMIT):
            connection = stack.enter_context(socket.create_connection(
                (cluster.host, cluster.base_port + port_offset), TIMEOUT_S))
        # A reply on the last connection shows that the brain has accepted all of them.
        if port_offset == API_PORT_OFFSET:
            connection.sendall(b"GET /healthz HTTP/1.1\r\n\r\n")
        assert connection.recv(1)
        assert cluster.send_request("GET", "/healthz", token="").status == 200
        assert cluster.send_request("POST", TASKS, {"id": "t1"}).status == 201
    assert "accept_failed" not in cluster.get_log_path(0).read_text()


def test_concurrent_bulk_submissions_are_stored_whole(cluster: LocalCluster) -> None:
    def submit_tasks(client_index: int) -> bool:
        tasks = [{"id": f"{client_index}-{index}"} for index in range(2500)]
        response = cluster.send_request("POST", TASKS, {"tasks": tasks}, client_index % 3)
        assert response.status in (200, 429, 503)
        return [{"id": result["id"]} for result in response.parse_json().get("results", [])
                if result["status"] in (200, 201)] == tasks

    with ThreadPoolExecutor(9) as executor:
        list(executor.map(lambda index: wait_until(lambda: submit_tasks(index)), range(9)))
    status = cluster.send_request("GET", "/v1/sites/north/status").parse_json()
    assert status["tasks"]["queued"] == 9 * 2500
