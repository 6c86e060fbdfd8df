"""A healthy site must restart by itself after a power cut, once all its members run (LED-1).

Each brain has its own copy of secrets/, as on separate machines. Brain 2 is cut off and
force-recovered by mistake. The running quorum replaces it with brain 3, and `replicas` is updated.
The partition ends, and brain 2 quarantines its history. The site works, and later every brain
restarts. Control input: the partition has no forced recovery.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, SITE_PATH
from operator_support import ISOLATED_ID, FourBrainCluster

cluster = FourBrainCluster()
cluster.start_brains()
cluster.submit_tasks("before", 3)
cluster.replace_isolated_brain(forces_recovery=not IS_CONTROL)
cluster.end_partition()
time.sleep(10)
cluster.submit_tasks("after", 3)
print(sorted(path.name for path in cluster.get_data_directory(ISOLATED_ID).glob("*/*")))

cluster.kill_brains()
for brain_id in (ISOLATED_ID, 0, 1, 3):
    cluster.start_brain(brain_id)
is_available = bool(wait_until(lambda: cluster.read_tasks_if_available(0), 20))
print(cluster.run_command("ledger", "status", SITE).stdout)
detail = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"][0]["detail"]
finish_case(is_available, f"is_available={is_available} after the restart; detail={detail}")
