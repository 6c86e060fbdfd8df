"""With idle = "hold", a healthy arm that has lost a bad task must get its trial, and keep working.

P8, POL-9, and docs/guides/policies.md, "Failures": a robot gets one trial as soon as it
has lost its task. One brain with three workers, so no quarantine is relayed. Two bad tasks arrive
10 s apart. Control input: idle = "run".
"""

from case_harness import IS_CONTROL
from cluster_harness import Cluster
from policy_support import (
    BAD_TASK_POLICY,
    check_arm_picks,
    get_robot,
    run_bad_task,
    set_idle_mode,
    start_picking_arms,
)

cluster = Cluster(1, robot_count=1, settings={"workers": 3}, policy=BAD_TASK_POLICY)
set_idle_mode(cluster, "run" if IS_CONTROL else "hold")
cluster.start_brains()
(arm,) = start_picking_arms(cluster, 1)
cluster.wait_for_picks(cluster.submit_tasks("first", 2))
run_bad_task(cluster, "first-bad")
print(
    "8 s after it lost the first bad task, the arm has"
    f" quarantined={get_robot(cluster, 0)['quarantined']}"
)
run_bad_task(cluster, "second-bad")
check_arm_picks(cluster, arm)
