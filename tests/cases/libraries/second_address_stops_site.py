"""A running site must keep working when the brains' host names gain a second address.

OPS-28, OPS-27, LED-2, API-1: names are resolved again in the background, and a site whose replicas
all run and reach each other answers. Each of three names has an IPv4 address, on which its brain
listens. Each then also gets an IPv6 address, which getaddrinfo returns first. The IPv4 addresses
stay valid. The site is checked after the next routine lookup (60 s). Needs root, for a private
hosts file. Control input: the names keep one address.
"""

import re
import socket
import subprocess
import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster
from control_support import use_private_hosts_file
from recovery_support import count_executions, start_suction_arms

cluster = Cluster(3)
names = [f"brain-{brain_id}.test" for brain_id in cluster.brain_ids]
hosts_path = use_private_hosts_file(
    cluster.directory, "".join(f"127.0.0.1 {name}\n" for name in names)
)
(cluster.directory / "host.conf").write_text("multi on\n")
subprocess.run(["mount", "--bind", cluster.directory / "host.conf", "/etc/host.conf"], check=True)
cluster.config_path.write_text(
    re.sub(
        r'"127\.0\.0\.1:(\d+)"',
        lambda match: f'"{names[(int(match[1]) - cluster.base_port) // 3]}:{match[1]}"',
        cluster.config_path.read_text(),
    )
)
start_time = time.monotonic()
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
cluster.wait_for_picks(cluster.submit_tasks("before", 2))

if not IS_CONTROL:
    with hosts_path.open("a") as hosts_file:
        hosts_file.write("".join(f"::1 {name}\n" for name in names))
    addresses = [
        entry[4][0] for entry in socket.getaddrinfo(names[0], None, type=socket.SOCK_DGRAM)
    ]
    require_condition(addresses == ["::1", "127.0.0.1"], f"{names[0]} resolves to {addresses}")

time.sleep(start_time + 70 - time.monotonic())
statuses = [
    cluster.send_request(
        "POST", f"{SITE_PATH}/tasks", {"id": f"after-{index}"}, brain_id=index % 3
    ).status
    for index in range(9)
]
time.sleep(5)
pick_count = sum(task_id.startswith("after") for task_id in count_executions(cluster))
require_condition(
    all(process.poll() is None for process in cluster.brains.values()), "a brain has exited"
)
status_result = cluster.run_command("status", "--timeout", 3, check=False)
finish_case(
    set(statuses) == {201} and pick_count == 9 and status_result.returncode == 0,
    f"with 3 of 3 brains running, submissions got {statuses} and {pick_count} of 9 tasks were"
    f" picked until {time.monotonic() - start_time:.0f} s; `status` exits"
    f" {status_result.returncode}",
)
