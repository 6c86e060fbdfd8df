"""An arm that works for a healthy site must keep working after the upgrade (OPS-21, P4).

Under release 0.3.0, brain 2 was cut off and force-recovered by mistake, and one arm synced with it.
The partition ended, that history was quarantined, and the arm picked for the site again. The brains
and the arm start from those files.
"""

from case_harness import finish_case, wait_until
from cluster_harness import Cluster
from recovery_support import start_suction_arms
from stored_files_harness import load_stored_files

cluster = Cluster(3)
load_stored_files(cluster, "discarded_generation_locks_out_arm")
cluster.start_brains()
start_suction_arms(cluster, 0)
(task_id,) = cluster.submit_tasks("probe", 1)
is_picked = wait_until(lambda: cluster.get_task(task_id)["state"] == "picked", 15, 0.2)
print(cluster.run_command("robot", "show", "north", 0).stdout)
finish_case(is_picked, f"15 s after the restart, the task is {cluster.get_task(task_id)['state']}")
