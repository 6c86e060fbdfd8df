"""A submission that was answered as a duplicate creates no task later (docs/reference/api.md, P3).

A task is picked, and expires (libfaketime advances the clocks beyond retention_days). A client
sends it once more through brain 3, which has no replica and whose messages to the replicas take
600 ms. The answer is 200: the task exists and is picked. `ledger archive` starts after that answer.
No request is in progress then, so the arm must not pick again. CASE_CONTROL=1 uses 300 ms.
"""

import glob
import os
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH
from ledger_support import FaultCluster

ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                print("grasped")
                runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = FaultCluster(4)
cluster.config_path.write_text(
    cluster.config_path.read_text().replace("[tasks]\n", "[tasks]\nretention_days = 1\n")
)
links = [cluster.add_link(3, replica_id) for replica_id in range(3)]
cluster.start_brains()
cluster.start_arm(0, ARM)
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "item"})
cluster.wait_for_picks(["item"])
time.sleep(1)
cluster.kill_brains()
library_paths = require_condition(
    glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed"
)
os.environ.update(
    LD_PRELOAD=library_paths[0],
    FAKETIME="+2d",
    FAKETIME_DONT_FAKE_MONOTONIC="1",
    FAKETIME_FORCE_MONOTONIC_FIX="0",
)
cluster.start_brains()
cluster.wait_for_cloud_control()
cluster.call_api("GET", f"{SITE_PATH}/tasks/item", brain_id=3)

for link in links:
    link.delay_s = 0.3 if IS_CONTROL else 0.6
response = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": "item"}, brain_id=3)
for link in links:
    link.is_blocked = True  # Makes the result independent of the duration of the command.
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
purged_status = cluster.send_request("GET", f"{SITE_PATH}/tasks/item").status
require_condition(purged_status == 404, f"the archived task has status {purged_status}")
for link in links:
    link.delay_s, link.is_blocked = 0, False


def count_grasps():
    return cluster.read_arm_output(0).count("grasped")


wait_until(lambda: count_grasps() > 1, 8)
task_status = cluster.send_request("GET", f"{SITE_PATH}/tasks/item").status
finish_case(
    response.status == 503 or (task_status == 404 and count_grasps() == 1),
    f"the submission got {response.status} {response.body}; after the purge the task has status "
    f"{task_status}, and grasp_count={count_grasps()}",
)
