"""Arms must return to cloud control after a brain with a host name changes its address (OPS-27,
OPS-28, B4).

docs/operations/operations.md, "Change a brain's address": stop the brain, change the DNS
record, and start it. The case does that for each brain of a small pool in turn.
CASE_BRAIN_COUNT selects 1 or 2 brains (default 2). It runs in a private mount namespace with its
own /etc/hosts, so it needs `unshare`. Control: each brain is stopped and started, and its record
stays.
"""

import os
import subprocess
import sys
import threading
import time

if not os.environ.get("CASE_HAS_MOUNT_NAMESPACE"):
    os.environ["CASE_HAS_MOUNT_NAMESPACE"] = "1"
    os.execvp(
        "unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv]
    )

from access_support import stop_brain
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster, run_ticks


def write_host_records():
    hosts_path.write_text(
        "127.0.0.1 localhost\n"
        + "".join(f"{address} brain-{brain_id}\n" for brain_id, address in addresses.items())
    )


def tick_robots():
    while True:
        fallback_fractions[:] = run_ticks(runtimes, 1)


cluster = Cluster(int(os.environ.get("CASE_BRAIN_COUNT", 2)), settings={"drain_timeout_s": 3})
addresses = {brain_id: f"127.0.1.{10 + brain_id}" for brain_id in cluster.brain_ids}
hosts_path = cluster.directory / "hosts"
write_host_records()
subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
text = cluster.config_path.read_text()
for brain_id in cluster.brain_ids:
    for port in (cluster.base_port + 3 * brain_id, cluster.base_port + 3 * brain_id + 1):
        text = text.replace(f'"127.0.0.1:{port}"', f'"brain-{brain_id}:{port}"')
cluster.config_path.write_text(text)
cluster.start_brains()
runtimes = [cluster.open_runtime(robot_id) for robot_id in range(4)]
fallback_fractions = [1]
threading.Thread(target=tick_robots, daemon=True).start()
require_condition(
    wait_until(lambda: max(fallback_fractions) == 0, 15), "the arms never had cloud control"
)

for brain_id in reversed(cluster.brain_ids):
    stop_brain(cluster, brain_id)
    if not IS_CONTROL:
        addresses[brain_id] = f"127.0.2.{10 + brain_id}"
        write_host_records()
    cluster.start_brains()
    time.sleep(5)

WAIT_S = 35
has_recovered = wait_until(lambda: max(fallback_fractions) < 0.1, WAIT_S)
robots = cluster.call_api("GET", f"{SITE_PATH}/robots")["robots"]
finish_case(
    has_recovered,
    f"{sum(fraction >= 0.1 for fraction in fallback_fractions)} of 4 arms are in fallback up to"
    f" {WAIT_S + 5} s after every brain was ready; (mode, sync_age_ms, owner's epoch):"
    f" {[(robot['mode'], robot['sync_age_ms'], robot['owner']['epoch']) for robot in robots]}",
)
