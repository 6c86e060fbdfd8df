"""A site must continue with 1 of 3 replicas down, on slow disks too (LED-2).

One follower's syncs take 450 ms, and the other disks are fast. The leader is then killed. The other
two brains must elect a successor within 20 s.

Control: that follower's syncs take 200 ms.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH
from ledger_support import FaultCluster

SYNC_DELAY_MS = 200 if IS_CONTROL else 450

cluster = FaultCluster(3)
cluster.enable_disk_faults()
cluster.start_brains()
cluster.set_disk_fault(cluster.get_follower_id(), sync_delay_ms=SYNC_DELAY_MS)
for index in range(5):
    cluster.submit_tasks(f"before-{index}", 1)
leader_id, first_term = cluster.get_leader()

cluster.kill_brains(leader_id)
kill_time = time.monotonic()
has_recovered = wait_until(
    lambda: cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": "after"}).status
    in (200, 201),
    20,
)
outage_s = time.monotonic() - kill_time
last_term = max(replica["term"] or 0 for replica in cluster.get_ledger_status()["replicas"])
finish_case(
    has_recovered,
    f"with one disk's syncs of {SYNC_DELAY_MS} ms, {'a' if has_recovered else 'no'} task was "
    f"accepted {outage_s:.1f} s after the leader's crash; "
    f"the term rose from {first_term} to {last_term}",
)
