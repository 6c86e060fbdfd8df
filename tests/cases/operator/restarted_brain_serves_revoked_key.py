"""A disabled robot must get no chunk after its brains restart without a quorum (SEC-6).

Robot 0 is disabled, and loses cloud control. All three brains are killed, and two start again, so
the ledger waits for the third. The robot's program keeps running with its revoked key.
Control input: all three brains start again.
"""

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, Cluster, run_ticks

cluster = Cluster(3)
cluster.start_brains()
runtime = cluster.open_runtime(0)
run_ticks([runtime], 3)
require_condition(run_ticks([runtime], 1)[0] < 0.5, "the enabled robot has no cloud control")
cluster.run_command("robot", "disable", SITE, 0)
run_ticks([runtime], 3)
require_condition(run_ticks([runtime], 5)[0] == 1, "the disabled robot keeps cloud control")

cluster.kill_brains()
for brain_id in cluster.brain_ids if IS_CONTROL else cluster.brain_ids[:2]:
    cluster.start_brain(brain_id)
run_ticks([runtime], 6)
cloud_fraction = 1 - run_ticks([runtime], 5)[0]
finish_case(
    cloud_fraction == 0,
    f"from 6 to 11 s after the restart, {cloud_fraction:.0%} of the disabled robot's ticks "
    "ran a brain's chunk",
)
