"""An upgraded brain must keep the address at which released brains and robots reach it.

docs/operations/upgrades.md: a brain works with robots and brains of 0.4.0 (B4, LED-2). Each brain's
name has two IPv4 addresses. The resolver returns the higher one first, and the site works on it
with release 0.4.0. The brains are upgraded one at a time, and an arm with the SDK of 0.4.0 then
restarts. Needs root, for a private hosts file.

Control: the resolver returns the lower address first.
"""

import re
import socket
import subprocess
import time

from case_harness import (
    IS_CONTROL,
    PROJECT,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import SITE_PATH, Cluster
from control_support import use_private_hosts_file
from recovery_support import count_executions, start_suction_arms


def upgrade_brain(brain_id):
    """Returns whether the brain becomes ready."""
    cluster.kill_brains(brain_id)
    cluster.start_brain(brain_id)
    return wait_until(lambda: cluster.is_ready(brain_id), 10)


old_project = get_released_project("0.4.0")
cluster = Cluster(3, project=old_project)
names = [f"brain-{brain_id}.test" for brain_id in cluster.brain_ids]
addresses = ["192.0.2.10", "192.0.2.20"] if IS_CONTROL else ["192.0.2.20", "192.0.2.10"]
for address in addresses:
    subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)
use_private_hosts_file(
    cluster.directory, "".join(f"{address} {name}\n" for name in names for address in addresses)
)
(cluster.directory / "host.conf").write_text("multi on\n")
subprocess.run(["mount", "--bind", cluster.directory / "host.conf", "/etc/host.conf"], check=True)
resolved = [entry[4][0] for entry in socket.getaddrinfo(names[0], None, type=socket.SOCK_DGRAM)]
require_condition(resolved == addresses, f"{names[0]} resolves to {resolved}")
cluster.config_path.write_text(
    re.sub(
        r'((?:robot|peer)_address = )"127\.0\.0\.1:(\d+)"',
        lambda match: f'{match[1]}"{names[(int(match[2]) - cluster.base_port) // 3]}:{match[2]}"',
        cluster.config_path.read_text(),
    )
)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("before", 1))

cluster.project = PROJECT
is_first_ready = upgrade_brain(0)
cluster.kill_brains(1)
time.sleep(3)
write_status = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": "during"}).status
cluster.start_brain(1)
time.sleep(2)
upgrade_brain(2)
cluster.start_brains()

cluster.project = old_project
cluster.kill_arms()
start_suction_arms(cluster, 0)
cluster.submit_tasks("after", 1)
has_picked = bool(wait_until(lambda: count_executions(cluster)["after-0"], 15))
finish_case(
    is_first_ready and write_status == 201 and has_picked,
    f"first upgraded brain ready: {is_first_ready}; a submission during the second brain's restart "
    f"got {write_status}; the arm of 0.4.0 picked within 15 s after the upgrade: {has_picked}",
)
