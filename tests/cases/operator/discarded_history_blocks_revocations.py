"""`robot disable` must take effect on a brain that has rejoined from a discarded history (SEC-6).

Brain 2 is cut off, and an operator forces a recovery through it. When the partition ends, it
quarantines that history and rejoins, as documented. It then serves a robot, which is disabled.
Control input: the partition has no forced recovery.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, run_ticks
from operator_support import PartitionedCluster

cluster = PartitionedCluster()
cluster.start_brains()
cluster.start_partition()
time.sleep(3)
if not IS_CONTROL:
    cluster.force_isolated_recovery()
cluster.end_partition()
time.sleep(4)
cluster.start_brains()
for brain_id in (0, 1):  # Makes brain 2 the robot's owner.
    cluster.run_command("brain", "drain", brain_id)

runtime = cluster.open_runtime(0)
run_ticks([runtime], 3)
require_condition(run_ticks([runtime], 1)[0] < 0.5, "the enabled robot has no cloud control")
cluster.run_command("robot", "disable", SITE, 0)
run_ticks([runtime], 10)
cloud_fraction = 1 - run_ticks([runtime], 5)[0]
finish_case(
    cloud_fraction == 0,
    f"from 10 to 15 s after `robot disable`, {cloud_fraction:.0%} of the robot's ticks ran "
    f"a brain's chunk; brains {cluster.list_quarantining_brains()} quarantined a store",
)
