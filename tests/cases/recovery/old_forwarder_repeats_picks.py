"""A poll through a 0.1.0 brain after a restore must not make a consumer receive its picks again
(OPS-14, OPS-21, B9).

The three replicas run this release. A fourth brain, which only forwards requests, still runs 0.1.0.
A consumer has read every pick, and polls that brain once after the restore. The poll may be
refused. The second argument is release 0.1.0. Control input: the consumer polls a brain of this
release.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project, require_condition
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    pick_once_with_each_arm,
    read_site_status,
    resume_site,
    start_suction_arms,
)

REPLICA_IDS = (0, 1, 2)

cluster = Cluster(4, project=get_released_project())
cluster.start_brain(3)
cluster.project = PROJECT
cluster.start_brains()
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "first")
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.wait_for_picks(cluster.submit_tasks("order", 6))
time.sleep(1)
cluster.kill_arms()
cursors = [cluster.read_picks()[-1]["cursor"]]

cluster.kill_brains(*REPLICA_IDS)
for brain_id in REPLICA_IDS:
    cluster.run_command(*cluster.prepare_restore("north.backup", brain_id))
cluster.start_brains()
read_site_status(cluster)
response = cluster.send_request(
    "GET", f"{SITE_PATH}/picks?after={cursors[0]}", brain_id=0 if IS_CONTROL else 3
)
require_condition(response.status != 0, "the polled brain did not answer")
if response.status == 200:
    cursors.append(response.body["next"])
cluster.kill_brains(3)  # It would answer `ledger resume` with 404.
start_suction_arms(cluster, 0)
resume_site(cluster)
repeated_count = len(cluster.read_picks(cursors[-1]))
finish_case(
    repeated_count == 0,
    f"the consumer received {repeated_count} of 6 picks again; its cursors were {cursors}",
)
