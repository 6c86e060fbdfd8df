"""`fleetbrain events` must print the feed over a working link of 3 Mbit/s (TASK-20, OPS-29).

The feed has 10,000 events. A proxy on loopback limits the rate of the responses, and the command
has --timeout 20. CASE_CONTROL=1 uses 30 Mbit/s.
"""

import socket
import threading
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

BYTES_PER_SECOND = (30e6 if IS_CONTROL else 3e6) / 8


def forward_bytes(source, destination):
    try:
        while data := source.recv(1 << 14):
            time.sleep(len(data) / BYTES_PER_SECOND)
            destination.sendall(data)
    except OSError:
        pass


def accept_connections():
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", cluster.get_api_port(0)))
        for sockets in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


cluster = Cluster(1)
cluster.start_brains()
cluster.submit_tasks("task", 10000, group="wave")
cluster.run_command("group", "cancel", SITE, "wave")
listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=accept_connections, daemon=True).start()
url = f"http://127.0.0.1:{listener.getsockname()[1]}"
result = cluster.run_command("events", SITE, "--json", "--api", url, "--timeout", 20, check=False)
event_count = len(result.stdout.splitlines())
finish_case(
    (result.returncode, event_count) == (0, 10000),
    f"{event_count} of 10000 events, exit status {result.returncode} {result.stderr[-80:]}",
)
