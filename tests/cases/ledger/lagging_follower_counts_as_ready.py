"""`brain check-restart` must not count a follower that cannot acknowledge a write (OPS-20, MON-1).

The syncs of one follower have not returned for 10 s, while 20 tasks were saved without it. The
command must refuse the restart of the other follower, or the site must still accept a task once
that brain has stopped. CASE_CONTROL=1 makes the syncs fail at once instead.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, summarize_command
from ledger_support import SYNC, FaultCluster

cluster = FaultCluster(3)
cluster.enable_disk_faults()
cluster.start_brains()
leader_id, _ = cluster.get_leader()
stalled_id, healthy_id = (leader_id + 1) % 3, (leader_id + 2) % 3
cluster.set_disk_fault(
    stalled_id, **({"operation_mask": SYNC} if IS_CONTROL else {"sync_delay_ms": 600_000})
)
for index in range(20):
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": f"task-{index}"}, brain_id=leader_id)
    time.sleep(0.5)

ready_status = cluster.send_request("GET", "/readyz", brain_id=stalled_id).status
result = cluster.run_command("brain", "check-restart", healthy_id, "--timeout", 3, check=False)
summary = (
    f"the stalled follower answers /readyz with {ready_status}, and check-restart of the other"
    f" follower has {summarize_command(result)}"
)
if result.returncode != 0:
    finish_case(True, summary)
cluster.kill_brains(healthy_id)
status = cluster.send_request(
    "POST", f"{SITE_PATH}/tasks", {"id": "last"}, brain_id=leader_id
).status
finish_case(status in (200, 201), f"{summary}; after its stop a new task gets {status}")
