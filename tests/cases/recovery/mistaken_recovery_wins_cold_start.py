"""A cold start must keep the tasks that a quorum has confirmed (B5, LED-1).

Brain 2 is cut off and force-recovered by mistake. The running quorum replaces it with brain 3, and
confirms more tasks. Every brain loses power before the partition ends. Both histories must be kept
until the operator chooses one, which then continues with a hold.
Control input: the partition has no forced recovery.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH
from operator_support import ISOLATED_ID, FourBrainCluster

cluster = FourBrainCluster()
cluster.start_brains()
cluster.replace_isolated_brain(forces_recovery=not IS_CONTROL)
cluster.submit_tasks("after", 3)
cluster.kill_brains()
cluster.end_partition()
cluster.start_brain(ISOLATED_ID)
time.sleep(3)
for brain_id in (0, 1, 3):
    cluster.start_brain(brain_id)
if not IS_CONTROL:
    replicas = cluster.choose_first_history()
    stores = {replica["brain"]: replica["quarantined_stores"] for replica in replicas}
    if stores != {brain_id: [] for brain_id in cluster.brain_ids}:
        finish_case(False, f"quarantined_stores by brain before the choice: {stores}")
tasks = wait_until(lambda: cluster.read_tasks_if_available(0), 15) or {}
has_hold = bool(tasks and cluster.call_api("GET", f"{SITE_PATH}/status")["hold"])
finish_case(
    len(tasks) == 3 and has_hold != IS_CONTROL,
    f"{len(tasks)} of 3 confirmed tasks can be read; has_hold={has_hold}",
)
