"""After a restore, a stored cursor omits the picks that it had passed (OPS-14), also if packets are
duplicated (CTL-2, SEC-8).

An arm picks "item" after a backup, and gets the acknowledgement. A consumer reads the pick. The
site is restored. Late duplicates of the arm's packets from the time of the pick reach the restored
ledger before the arm's link returns. The consumer must not read the pick again. CASE_CONTROL=1
duplicates no packet.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from record_support import DuplicatingLink

ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        runtime.report_outcome(PickOutcome.PICKED)
        while runtime.get_status().counters.saved_outcome_count == 0:
            run_stationary_tick(runtime)
        print("acknowledged")
        while True:
            run_stationary_tick(runtime)
"""

cluster = Cluster(3)
link = DuplicatingLink(cluster)
link.start_brains()
cluster.start_arm(0, ARM)
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "backup", SITE, "north.backup")
link.is_duplicating = not IS_CONTROL
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "item"})
require_condition(
    wait_until(lambda: "acknowledged" in cluster.read_arm_output(0), 15),
    "the arm got no acknowledgement",
)
link.is_duplicating = False
[pick] = cluster.read_picks()

link.is_down = True
cluster.kill_brains()
for brain_id in cluster.brain_ids:
    cluster.run_command(*cluster.prepare_restore("north.backup", brain_id))
link.start_brains()
cluster.call_api("GET", f"{SITE_PATH}/status")
link.deliver_duplicates()
time.sleep(0.5)
link.is_down = False
require_condition(
    wait_until(
        lambda: cluster.call_api("GET", f"{SITE_PATH}/status")["unreported_robots"] == 0, 20
    ),
    "the arm did not report",
)
cluster.run_command("ledger", "resume", SITE)
cluster.wait_for_picks(["item"])
repeated_ids = [entry["task_id"] for entry in cluster.read_picks(pick["cursor"])]
finish_case(
    not repeated_ids,
    f"a consumer that had read the pick of item read {repeated_ids} after its cursor"
    f" {pick['cursor']}",
)
