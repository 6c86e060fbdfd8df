"""A forced recovery must not displace a running quorum, whatever its brain's clock shows (OPS-7).

Brain 2, whose wall clock is 10 minutes slow, is cut off from its peers, and an operator forces a
recovery through it. Brains 0 and 1 keep their quorum, and accept tasks. Then the partition ends.
Control input: the clock of brain 2 is correct.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import summarize_command
from operator_support import ISOLATED_ID, PartitionedCluster
from recovery_support import create_clock_launcher

CLOCK_OFFSET_S = 0 if IS_CONTROL else -600

cluster = PartitionedCluster()
cluster.start_brains()
task_ids = cluster.submit_tasks("before", 5)
cluster.kill_brains(ISOLATED_ID)
cluster.start_partition()
cluster.start_brain(ISOLATED_ID, create_clock_launcher(cluster, CLOCK_OFFSET_S))
task_ids += cluster.submit_tasks("partitioned", 10)
recovery = cluster.force_isolated_recovery()
task_ids += cluster.submit_tasks("after", 10)

cluster.end_partition()
wait_until(cluster.list_quarantining_brains, 10, 0.5)
time.sleep(5)
lost_ids = set(task_ids) - set(cluster.read_tasks())
finish_case(
    not lost_ids,
    f"{len(lost_ids)} of {len(task_ids)} tasks that the running quorum accepted are gone; "
    f"brains {cluster.list_quarantining_brains()} quarantined their stores; force-recover "
    f"had {summarize_command(recovery)}",
)
