"""The dashboard must not say "Nothing changed" of a retry that has taken effect (MON-15).

The connection closes before the response arrives. Chromium then sends the POST again by itself,
and the page sees only the second response. CASE_CONTROL=1 loses no response.
"""

import contextlib
import socket
import sys
import threading

from api_support import PICKING_ARM
from case_harness import IS_CONTROL, PROJECT, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster

sys.path += [str(PROJECT.directory / name) for name in ("tests/system", "scripts")]
from browser import CSS, read_text, start_browser  # noqa: E402


def wait_for_failure(attempt):
    return wait_until(
        lambda: (task := cluster.get_task(task_id))["state"] == "failed"
        and task["attempt"] == attempt,
        20,
    )


def forward_requests(client_socket, brain_socket):
    with contextlib.suppress(OSError):
        while data := client_socket.recv(1 << 16):
            if data.startswith(b"POST") and not IS_CONTROL and not broken_sockets:
                broken_sockets.append(client_socket)
            brain_socket.sendall(data)


def forward_responses(client_socket, brain_socket):
    with contextlib.suppress(OSError):
        while data := brain_socket.recv(1 << 16):
            if client_socket in broken_sockets:
                wait_for_failure(2)
                break
            client_socket.sendall(data)
        client_socket.shutdown(socket.SHUT_RDWR)


def accept_connections():
    while True:
        client_socket, _ = listener.accept()
        sockets = (client_socket, socket.create_connection(("127.0.0.1", cluster.get_api_port(0))))
        for function in (forward_requests, forward_responses):
            threading.Thread(target=function, args=sockets, daemon=True).start()


cluster = Cluster(1, settings={"max_attempts": 1})
cluster.start_brains()
[task_id] = cluster.submit_tasks("task", 1)
cluster.start_arm(0, PICKING_ARM.replace("PickOutcome.PICKED", "PickOutcome.FAILED"))
require_condition(wait_for_failure(1), "attempt 1 has not failed after 20 s")
broken_sockets = []
listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=accept_connections, daemon=True).start()
with start_browser() as browser:
    port = listener.getsockname()[1]
    browser.get(f"http://127.0.0.1:{port}/#site={SITE}&task={task_id}&token={cluster.token}")
    require_condition(wait_until(lambda: read_text(browser, "#task-form"), 20), "no form")
    browser.find_element(CSS, "#task-reason").send_keys("checked\n")
    message = wait_until(lambda: read_text(browser, "#task-result"), 20)
retry_count = cluster.get_task(task_id)["retries"]
require_condition(message and retry_count == 1, f"message={message!r}, retries={retry_count}")
finish_case("Nothing changed" not in message, f"the only retry took effect; the page: {message!r}")
