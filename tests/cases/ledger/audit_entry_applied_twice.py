"""An action that is requested and confirmed once has one audit entry (docs/reference/api.md,
SEC-11).

Brain 3 has no replica, and its messages to the replicas take 600 ms. A backup is recorded once
through it (200), and a task is then cancelled through the leader. CASE_CONTROL=1 uses 300 ms.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH
from ledger_support import FaultCluster

cluster = FaultCluster(4)
links = [cluster.add_link(3, replica_id) for replica_id in range(3)]
cluster.start_brains()
leader_id, _ = cluster.get_leader()
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "first"}, brain_id=3)
for link in links:
    link.delay_s = 0.3 if IS_CONTROL else 0.6

status = cluster.send_request("POST", f"{SITE_PATH}/ledger/backups", brain_id=3).status
cluster.call_api("POST", f"{SITE_PATH}/tasks/first/cancel", brain_id=leader_id, retry_timeout_s=0)
time.sleep(2)
actions = [entry["action"] for entry in cluster.call_api("GET", f"{SITE_PATH}/audit")["entries"]]
finish_case(
    actions.count("ledger.backup") <= 1,
    f"one backup record (status {status}) and one cancellation are audited as {actions}",
)
