"""`task submit --file` must make progress on a link of 2 Mbit/s (TASK-23).

1,000 tasks of 4 kB take 16 s on it, and --timeout is 30 s. CASE_CONTROL=1 submits the same tasks
over the same link with the Python client.
"""

import contextlib
import json
import socket
import threading
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from fleetbrain.client import Client, NewTask

BYTES_PER_SECOND = 250_000


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 14):
            time.sleep(len(data) / BYTES_PER_SECOND)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def accept_connections():
    while True:
        client_socket, _ = listener.accept()
        brain_socket = socket.create_connection(("127.0.0.1", cluster.get_api_port(0)))
        for sockets in ((client_socket, brain_socket), (brain_socket, client_socket)):
            threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


cluster = Cluster(1)
cluster.start_brains()
listener = socket.create_server(("127.0.0.1", 0))
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 15)
threading.Thread(target=accept_connections, daemon=True).start()
url = f"http://127.0.0.1:{listener.getsockname()[1]}"
tasks = [{"id": f"task-{index}", "payload": "x" * 4000} for index in range(1000)]
detail = ""
if IS_CONTROL:
    Client(url, cluster.token, SITE).submit_tasks(NewTask(**task) for task in tasks)
else:
    (cluster.directory / "tasks.json").write_text(json.dumps(tasks))
    result = cluster.run_command(
        "--api",
        url,
        "--timeout",
        30,
        "task",
        "submit",
        SITE,
        "--file",
        "tasks.json",
        check=False,
        timeout_s=70,
    )
    detail = result.stderr.splitlines()[-1] if result.returncode else ""
task_count = len(cluster.read_tasks())
finish_case(task_count == len(tasks) and not detail, f"{task_count} of 1000 tasks exist. {detail}")
