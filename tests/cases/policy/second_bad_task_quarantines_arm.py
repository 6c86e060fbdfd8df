"""A healthy arm that gets two bad tasks, with good picks in between, must work again once it has
lost the second.

P8, POL-9, and docs/guides/policies.md, "Failures": a robot gets one trial as soon as it
has lost its task. The payload of a bad task makes the policy exit. Default settings, 5 brains.
Control input: no first bad task.
"""

from case_harness import IS_CONTROL, require_condition
from cluster_harness import Cluster
from policy_support import (
    BAD_TASK_POLICY,
    check_arm_picks,
    get_robot,
    run_bad_task,
    start_picking_arms,
)

cluster = Cluster(5, robot_count=1000, policy=BAD_TASK_POLICY)
cluster.start_brains()
(arm,) = start_picking_arms(cluster, 1)
cluster.wait_for_picks(cluster.submit_tasks("first", 1))
if not IS_CONTROL:
    run_bad_task(cluster, "first-bad")
cluster.wait_for_picks(cluster.submit_tasks("good", 5))
require_condition(not get_robot(cluster, 0)["quarantined"], "the first quarantine has not ended")
run_bad_task(cluster, "second-bad")
check_arm_picks(cluster, arm)
