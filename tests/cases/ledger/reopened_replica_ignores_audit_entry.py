"""A confirmed drain is audited if the site has a leader within 30 s (SEC-11, LED-5).

Brain 0 has the site's only replica. Its disk is full for 0.3 s, during which brain 3 confirms a
drain. The replica then reopens and leads. CASE_CONTROL=1 leaves the disk fault out.
"""

import errno
import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, SITE_PATH
from ledger_support import WRITE, FaultCluster

cluster = FaultCluster(4)
cluster.enable_disk_faults()
cluster.start_brains()
cluster.run_command("ledger", "set-members", SITE, 0, "--accept-no-fault-tolerance")
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "first"}, brain_id=3)
time.sleep(2)

if not IS_CONTROL:
    cluster.set_disk_fault(0, operation_mask=WRITE, error_number=errno.ENOSPC)
cluster.run_command("brain", "drain", 3)
time.sleep(0.3)
cluster.set_disk_fault(0)
start_time = time.monotonic()
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "second"}, brain_id=3)
outage_s = time.monotonic() - start_time


def read_actions():
    return [entry["action"] for entry in cluster.call_api("GET", f"{SITE_PATH}/audit")["entries"]]


finish_case(
    wait_until(lambda: "brain.drain" in read_actions(), 32, 0.5),
    f"the ledger accepted a task {outage_s:.1f} s after the fault; audit log: {read_actions()}",
)
