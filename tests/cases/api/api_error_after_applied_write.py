"""The Python client must not raise ApiError from a call whose write has taken effect (API-12).

A new token has been loaded by one brain and not yet by the next. The first brain commits a
submission, and its response is lost. The call may return, or raise anything but ApiError.
CASE_CONTROL=1 loses no response.
"""

import random
import signal
import socket
import threading

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from fleetbrain.client import ApiError, Client, UnavailableError


def forward_one_request():
    """Acts as a brain that becomes unreachable after it has received one request."""
    with (
        listener,
        listener.accept()[0] as client_socket,
        socket.create_connection(("127.0.0.1", cluster.get_api_port(0))) as brain_socket,
    ):
        request = b""
        while not request.endswith(b"}"):
            request += client_socket.recv(1 << 16)
        brain_socket.sendall(request)
        response = brain_socket.recv(1 << 16)
        if IS_CONTROL:
            client_socket.sendall(response)


cluster = Cluster(3)
cluster.start_brains()
token = cluster.run_command("token", "create", "wms", "--role", "submit").stdout.split()[0]
cluster.brains[0].send_signal(signal.SIGHUP)
require_condition(
    wait_until(
        lambda: cluster.send_request("GET", f"{SITE_PATH}/tasks", token=token).status == 200, 10
    ),
    "brain 0 did not load the token",
)
listener = socket.create_server(("127.0.0.1", 0))
urls = [f"http://127.0.0.1:{port}" for port in (listener.getsockname()[1], cluster.get_api_port(1))]
threading.Thread(target=forward_one_request, daemon=True).start()
random.seed(1)  # The client starts at a random URL, which is the first with this seed.
client = Client(urls, token, SITE, retry_timeout_s=5)
try:
    outcome = client.submit_task("task-0")
except (ApiError, UnavailableError) as error:
    outcome = error
state = cluster.get_task("task-0")["state"]
finish_case(
    not isinstance(outcome, ApiError), f"submit_task gave {outcome!r}, and the task is {state}"
)
