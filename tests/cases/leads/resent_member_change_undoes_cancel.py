"""A cancelled member change must stay cancelled (OPS-3, API-1).

Brain 4 has no replica, and its messages to the replicas take 600 ms. A change that replaces a
follower by brain 3 is sent once through brain 4 (202). While brain 3 has not copied the ledger, the
change is cancelled through the leader (202). The members must remain 0, 1 and 2. Control input: the
messages take 300 ms.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH
from ledger_support import FaultCluster

cluster = FaultCluster(5)
cluster.enable_disk_faults()
links = [cluster.add_link(4, replica_id) for replica_id in range(3)]
cluster.start_brains()
cluster.run_command("ledger", "set-members", SITE, "0,1,2")
time.sleep(3)
leader_id, _ = cluster.get_leader()
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "first"}, brain_id=4)
cluster.set_disk_fault(3, sync_delay_ms=100)  # Stands for the time to copy a large ledger.
for link in links:
    link.delay_s = 0.3 if IS_CONTROL else 0.6

path = f"{SITE_PATH}/ledger/members"
change = cluster.send_request(
    "POST", path, {"members": [leader_id, (leader_id + 1) % 3, 3]}, brain_id=4
)
cancellation = cluster.call_api(
    "POST", path, {"members": [0, 1, 2]}, brain_id=leader_id, retry_timeout_s=0
)
time.sleep(2)
cluster.set_disk_fault(3)
time.sleep(6)
members = cluster.get_ledger_status(brain_id=leader_id)["members"]
finish_case(
    change.status != 202 or sorted(members) == [0, 1, 2],
    f"the change got {change.status}, its cancellation got"
    f" target_members={cancellation.get('target_members')}, and 8 s later members={members}",
)
