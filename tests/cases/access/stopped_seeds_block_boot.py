#!/usr/bin/python3
"""Every arm must boot while its site has all replicas and spare capacity (P4).

The configuration lists 60 brains. An autoscaler or a spot preemption has stopped all but the 5 that
hold the ledger. 20 enrolled arms are switched on, and must be under cloud control within 20 s.
"""

import re

import case_harness
import cluster_harness
from case_harness import finish_case
from cluster_harness import Cluster, run_ticks

BRAIN_COUNT = 60
ARM_COUNT = 20
case_harness.PORT_BLOCK_SIZE = cluster_harness.PORT_BLOCK_SIZE = 200

cluster = Cluster(BRAIN_COUNT, robot_count=ARM_COUNT)
replica_text = re.search(r"replicas = \[(.*)\]", cluster.config_path.read_text())[1]
cluster.brain_ids = [int(brain_id) for brain_id in replica_text.split(",")]
cluster.start_brains()
for robot_id in range(ARM_COUNT):
    cluster.enroll_robot(robot_id)
runtimes = [cluster.open_runtime(robot_id) for robot_id in range(ARM_COUNT)]
run_ticks(runtimes, 20)
fractions = run_ticks(runtimes, 3)
for robot_id, runtime in enumerate(runtimes):
    status = runtime.get_status()
    print(f"robot={robot_id} state={status.state.name} refusal={status.refusal!r}")
print(cluster.run_command("robot", "list", "north").stdout)
local_count = sum(fraction > 0.5 for fraction in fractions)
finish_case(local_count == 0, f"with brains {cluster.brain_ids} ready, "
            f"{local_count} of {ARM_COUNT} arms have no chunk after 20 s")
