"""A write without an Idempotency-Key that its client has abandoned must not undo a later one.

The network delays an enrollment and a drain on open connections. Each client times out, closes its
connection, and repeats its write, which is then reversed. The delayed bytes arrive, followed by the
client's FIN. A client that waits on an equally old connection must still be served.
Control input: the network discards the delayed bytes.
"""

import socket
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster

ROBOT_PATH = f"{SITE_PATH}/robots/5"
DELAYED_PATHS = [f"{ROBOT_PATH}/enroll", "/v1/brain/drain"]


def send_request(connection: socket.socket, path: str, *, is_abandoned: bool) -> None:
    connection.sendall(f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n"
                       f"Authorization: Bearer {cluster.token}\r\n\r\n".encode())
    if is_abandoned:
        connection.shutdown(socket.SHUT_WR)
    connection.recv(4096)


def read_state() -> tuple[bool, bool]:
    return (cluster.call_api("GET", ROBOT_PATH)["mode"] != "disabled",
            cluster.call_api("GET", "/v1/brain")["draining"])


cluster = Cluster(1)
cluster.start_brains()
cluster.submit_tasks("first", 1)
connections = [socket.create_connection(("127.0.0.1", cluster.get_api_port(0)), 20)
               for _ in range(4)]
for path in [*DELAYED_PATHS, f"{ROBOT_PATH}/disable", "/v1/brain/resume"]:
    cluster.call_api("POST", path)
time.sleep(0.5)
for path in [] if IS_CONTROL else DELAYED_PATHS:
    send_request(connections.pop(), path, is_abandoned=True)
late_state = read_state()
for path in DELAYED_PATHS:
    send_request(connections.pop(), path, is_abandoned=False)
new_state = read_state()
finish_case(not any(late_state) and all(new_state),
            f"(enrolled, draining) is {late_state} after the copies, {new_state} after new writes")
