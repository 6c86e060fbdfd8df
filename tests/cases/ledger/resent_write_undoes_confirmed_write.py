"""A write that has been answered must not be applied again after a later write (API-1, API-3).

Brain 3 has no replica, and its messages to the replicas take 600 ms. Each request is sent once, and
is answered without a timeout before the next one starts. 1. Priority 1 through brain 3 (200), then
priority 2 through the leader (200): 2 must remain. 2. A cancellation of an unknown id through brain
3 (404), then its submission (201): it must stay queued. A 503 from brain 3 is accepted.
CASE_CONTROL=1 uses 300 ms.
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

priority_path = f"{SITE_PATH}/tasks/first/priority"
priority_status = cluster.send_request("POST", priority_path, {"priority": 1}, brain_id=3).status
cluster.call_api("POST", priority_path, {"priority": 2}, brain_id=leader_id, retry_timeout_s=0)
early_priority = cluster.get_task("first")["priority"]

cancel_status = cluster.send_request("POST", f"{SITE_PATH}/tasks/second/cancel", brain_id=3).status
cluster.call_api(
    "POST", f"{SITE_PATH}/tasks", {"id": "second"}, brain_id=leader_id, retry_timeout_s=0
)
early_state = cluster.get_task("second")["state"]

time.sleep(2)
late_priority, late_state = (
    cluster.get_task("first")["priority"],
    cluster.get_task("second")["state"],
)
finish_case(
    (priority_status != 200 or late_priority == 2)
    and (cancel_status != 404 or late_state == "queued"),
    f"priority 1 (status {priority_status}) and then priority 2 (200) read as {early_priority} and"
    f" 2 s later as {late_priority}; a cancellation (status {cancel_status}) and then the"
    f" submission (201) read as {early_state} and 2 s later as {late_state}",
)
