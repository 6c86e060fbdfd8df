"""A brain whose disk stalls must still answer its API, /healthz and /readyz (API-1, API-4, LED-5,
MON-1).

The syncs of one follower do not return. The other two replicas are healthy, and accept 1,000 tasks
with 4 kB payloads. Any response from the follower within 8 s is accepted, a 503 too. CASE_CONTROL=1
makes the syncs fail at once instead.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, run_concurrent_calls
from ledger_support import SYNC, FaultCluster

PATHS = [f"{SITE_PATH}/tasks/task-0", "/healthz", "/readyz", "/metrics"]

cluster = FaultCluster(3)
cluster.enable_disk_faults()
cluster.start_brains()
leader_id, _ = cluster.get_leader()
follower_id = (leader_id + 1) % 3
cluster.set_disk_fault(
    follower_id, **({"operation_mask": SYNC} if IS_CONTROL else {"sync_delay_ms": 600_000})
)
cluster.call_api(
    "POST",
    f"{SITE_PATH}/tasks",
    brain_id=leader_id,
    body={"tasks": [{"id": f"task-{index}", "payload": "x" * 4000} for index in range(1000)]},
)
time.sleep(1)

statuses = dict(
    run_concurrent_calls(
        lambda index: (
            PATHS[index],
            cluster.send_request("GET", PATHS[index], brain_id=follower_id, timeout_s=8).status,
        ),
        len(PATHS),
    )
)
leader_status = cluster.send_request("GET", PATHS[0], brain_id=leader_id).status
cluster.set_disk_fault(follower_id)
has_recovered = wait_until(lambda: cluster.is_ready(follower_id), 10)
finish_case(
    all(statuses.values()) and has_recovered,
    f"the leader answers a task read with {leader_status}; the follower answers "
    + ", ".join(f"{path} with {statuses[path] or 'nothing in 8 s'}" for path in PATHS)
    + f"; ready after the fault: {has_recovered}",
)
