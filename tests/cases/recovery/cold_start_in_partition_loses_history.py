"""Two histories that both restart in a partition must both be kept when it ends (B5, LED-1).

Brain 2 is cut off and force-recovered by mistake, and the running quorum replaces it. Every brain
restarts, and each side elects a leader and confirms tasks. Control input: no forced recovery.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH
from operator_support import ISOLATED_ID, FourBrainCluster

cluster = FourBrainCluster()
cluster.start_brains()
cluster.replace_isolated_brain(forces_recovery=not IS_CONTROL)
cluster.kill_brains()
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
task_ids = cluster.submit_tasks("after", 3)
if not IS_CONTROL:
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "forced"}, brain_id=ISOLATED_ID)
cluster.end_partition()
if not IS_CONTROL:
    replicas = cluster.choose_first_history()
    require_condition(len(replicas) == 4, f"the status lists {len(replicas)} of 4 replicas")
    if any(replica["quarantined_stores"] for replica in replicas):
        finish_case(False, f"a store was quarantined before the choice: {replicas}")
tasks = wait_until(lambda: cluster.read_tasks_if_available(0), 15) or {}
finish_case(sorted(tasks) == task_ids, f"the site has the tasks {sorted(tasks)}")
