"""A follower whose disk has hung must not pass for a working replica (OPS-20, MON-1, MON-12).

One follower's syncs block for 30 s while the site commits entries. `brain check-restart` must
refuse the other follower, whose stop costs the quorum; /readyz of the hung one must be 503; and an
alert of deploy/prometheus/alerts.yml must become pending. Needs the programs `cc` and `prometheus`.
Control: that follower is killed instead.
"""

import json
import subprocess
import time
from pathlib import Path

from access_support import Prometheus, stop_brain
from case_harness import IS_CONTROL, finish_case, set_case_timeout
from cluster_harness import SITE_PATH, Cluster

set_case_timeout(150)
cluster = Cluster(3)
library_path = cluster.directory / "stall_sync.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("stall_sync.c")],
    check=True,
)
for brain_id in cluster.brain_ids:
    cluster.start_brain(
        brain_id,
        launcher=(
            "env",
            f"LD_PRELOAD={library_path}",
            f"STALL_FLAG_PATH={cluster.directory}/stall-{brain_id}",
        ),
    )
cluster.start_brains()
prometheus = Prometheus(cluster)
time.sleep(3)
initial_alerts = prometheus.list_active_alerts()
leader_id = cluster.get_leader()[0]
hung_id, other_id = (brain_id for brain_id in cluster.brain_ids if brain_id != leader_id)

if IS_CONTROL:
    cluster.kill_brains(hung_id)
else:
    (cluster.directory / f"stall-{hung_id}").touch()
for index in range(300):
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": f"task-{index}"}, brain_id=leader_id)
    time.sleep(0.1)

is_ready = cluster.is_ready(hung_id)
applied_indexes = {
    replica["brain"]: replica.get("applied_index")
    for replica in cluster.call_api("GET", f"{SITE_PATH}/ledger", brain_id=leader_id)["replicas"]
}
replica_text = json.loads(cluster.run_command("status", "--json", check=False).stdout)["sites"][0][
    "replicas"
]
new_alerts = (
    prometheus.list_active_alerts() - initial_alerts - {"FleetbrainQueueStalled"}
)  # No arm runs.
check = cluster.run_command("brain", "check-restart", other_id, "--timeout", 3, check=False)
if check.returncode == 0:
    stop_brain(cluster, other_id)
    cluster.start_brain(other_id)
    time.sleep(10)
write_status = cluster.send_request(
    "POST", f"{SITE_PATH}/tasks", {"id": "probe"}, brain_id=leader_id, timeout_s=10
).status
finish_case(
    not is_ready and bool(new_alerts) and write_status == 201,
    f"after 30 s the follower has applied_index={applied_indexes[hung_id]} of"
    f" {applied_indexes[leader_id]}; ready={is_ready}; status shows {replica_text}; new pending or"
    f" firing alerts: {sorted(new_alerts) or 'none'}; check-restart of the other follower exited"
    f" with {check.returncode}; {'10 s after that restart ' if check.returncode == 0 else ''}a"
    f" write gets {write_status}",
)
