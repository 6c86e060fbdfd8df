"""A brain whose disk hangs in reads must keep forwarding requests (LED-5).

Every read, open and stat below a follower's data directory blocks. Control input: the disk works.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH
from ledger_support import OPEN, READ, STAT, FaultCluster

cluster = FaultCluster(3)
cluster.enable_disk_faults()
cluster.start_brains()
follower_id = cluster.get_follower_id()
if not IS_CONTROL:
    cluster.set_disk_fault(follower_id, operation_mask=READ | OPEN | STAT, error_number=0)
time.sleep(3)
status = cluster.send_request(
    "POST", f"{SITE_PATH}/tasks", {"id": "task"}, brain_id=follower_id, timeout_s=10
).status
finish_case(status == 201, f"a submission through brain {follower_id} got status {status}")
