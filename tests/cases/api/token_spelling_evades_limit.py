"""One token must not take every request slot of a brain (API-9, P8).

With max_connections=64, one read token sends 90 long polls. Its clients spell the scheme as
"Bearer", "bearer" or "BEARER", which the brain accepts. Another token then submits a task.
CASE_CONTROL=1 uses one spelling.
"""

import http.client
import re
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(1, settings={"max_connections": 64})
output = cluster.run_command("token", "create", "reader", "--role", "read").stdout
read_token = re.search(r"fbt_\S+", output)[0]
cluster.start_brains()
connections = []
for scheme in ["Bearer"] * 3 if IS_CONTROL else ["Bearer", "bearer", "BEARER"]:
    for _ in range(50 if not connections else 20):
        connections.append(http.client.HTTPConnection("127.0.0.1", cluster.get_api_port(0)))
        headers = {"Authorization": f"{scheme} {read_token}"}
        connections[-1].request("GET", f"{SITE_PATH}/picks?wait=30", headers=headers)
        time.sleep(0.01)
response = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": "task"})
finish_case(response.status == 201, f"another token's submission got {response.body}")
