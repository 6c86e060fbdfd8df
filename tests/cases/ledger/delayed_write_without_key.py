"""A write without an Idempotency-Key that has timed out must not undo a later one.

A proxy holds a change of priority until its client has given up, and has set another priority.
Control input: the proxy discards the request.
"""

import socket

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(1)
cluster.start_brains()
task_id = cluster.submit_tasks("task", 1)[0]
path = f"{SITE_PATH}/tasks/{task_id}/priority"
body = '{"priority":1}'
held_request = (
    f"POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.token}\r\n"
    f"Content-Length: {len(body)}\r\n\r\n{body}"
)
cluster.call_api("POST", path, {"priority": 1})
cluster.call_api("POST", path, {"priority": 900})
if not IS_CONTROL:
    with socket.create_connection(("127.0.0.1", cluster.get_api_port(0)), 20) as connection:
        connection.sendall(held_request.encode())
        connection.recv(4096)
priority = cluster.get_task(task_id)["priority"]
finish_case(priority == 900, f"expected priority=900, got {priority}")
