"""`status` must exit with 1, and an alert must become pending, while a ledger can commit nothing
(OPS-30, MON-10, MON-12).

The syncs of both followers block, as when their shared storage hangs, so every write fails for 25
s. CASE_BRAIN_COUNT=1 blocks the syncs of a site's only replica instead. Needs the programs `cc` and
`prometheus`. Control: those brains are killed instead.
"""

import os
import subprocess
import time
from pathlib import Path

from access_support import Prometheus
from case_harness import IS_CONTROL, finish_case, require_condition, set_case_timeout
from cluster_harness import SITE_PATH, Cluster, format_counts

set_case_timeout(120)
cluster = Cluster(int(os.environ.get("CASE_BRAIN_COUNT", 3)))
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
for brain_id in set(cluster.brain_ids) - {leader_id} or {leader_id}:
    if IS_CONTROL:
        cluster.kill_brains(brain_id)
    else:
        (cluster.directory / f"stall-{brain_id}").touch()

write_statuses = []
deadline = time.monotonic() + 25
while time.monotonic() < deadline:
    write_statuses.append(
        cluster.send_request(
            "POST",
            f"{SITE_PATH}/tasks",
            {"id": f"task-{len(write_statuses)}"},
            brain_id=leader_id,
            timeout_s=10,
        ).status
    )
    time.sleep(1)
require_condition(
    201 not in write_statuses, f"a write has succeeded: {format_counts(write_statuses)}"
)
exit_status = cluster.run_command("status", check=False).returncode
new_alerts = prometheus.list_active_alerts() - initial_alerts
finish_case(
    exit_status == 1 and bool(new_alerts),
    f"writes for 25 s: {format_counts(write_statuses)}; status exited with {exit_status}; "
    f"{sum(map(cluster.is_ready, cluster.brain_ids))} brains are ready; "
    f"new pending or firing alerts: {sorted(new_alerts) or 'none'}",
)
