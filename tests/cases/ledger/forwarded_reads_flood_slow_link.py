"""Reads through another brain must work on a link of the documented bandwidth (OPS-1).

docs/reference/configuration.md: links between brains need at least 2 Mbit/s. The traffic from the
replicas to a fourth brain is shaped to 3 Mbit/s. One client reads a page of tasks of about 570 kB
through that brain, 8 times in sequence. A page takes 1.5 s, and the API's timeout is 3 s, so each
read must succeed. Control input: the client waits 5 s between reads.
"""

import base64
import os
import subprocess
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster, format_counts

FORWARDER_ID = 3

cluster = Cluster(4)
cluster.start_brains()
cluster.submit_tasks("tote", 1000, payload=base64.b64encode(os.urandom(2900)).decode())
peer_port = cluster.get_api_port(FORWARDER_ID) - 1
for command in (
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:1 htb rate 3mbit",
    f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {peer_port} 0xffff flowid 1:1",
):
    subprocess.run(command.split(), check=True)
statuses = []
for _ in range(8):
    start_time = time.monotonic()
    response = cluster.send_request("GET", f"{SITE_PATH}/tasks?limit=1000", brain_id=FORWARDER_ID)
    statuses.append(response.status)
    print(f"status {response.status} after {time.monotonic() - start_time:.1f} s")
    time.sleep(5 if IS_CONTROL else 0)
finish_case(set(statuses) == {200}, f"the reads got {format_counts(statuses)}")
