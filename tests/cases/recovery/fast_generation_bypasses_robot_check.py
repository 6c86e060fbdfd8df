"""Replaced replicas must refuse an arm that has seen the later generation, whatever the clocks show
(P3, CTL-2).

As return_to_old_history, but brains 0 and 1 lack the records, as with separate secrets directories.
Brain 2's clock is 10 minutes fast when it is force-recovered. docs/operations/ledger_operations.md
says that the old ledger then refuses each robot of the later generation. Control input: a correct
clock.
"""

import shutil
import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import (
    create_clock_launcher,
    list_repeated_tasks,
    pick_once_with_each_arm,
    read_site_status,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3)
host_directory = cluster.directory / "host-2"
shutil.copytree(cluster.directory / "secrets", host_directory / "secrets")
cluster.start_brain(
    2,
    shutil.copy(cluster.config_path, host_directory),
    create_clock_launcher(cluster, 0 if IS_CONTROL else 600),
)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
pick_once_with_each_arm(cluster, "first")
cluster.kill_arms()
task_ids = cluster.submit_tasks("order", 6)
time.sleep(0.5)

cluster.kill_brains(0, 1)
time.sleep(2)
cluster.run_command("ledger", "force-recover", SITE, "--accept-data-loss")
start_suction_arms(cluster, 0, 1)
resume_site(cluster)
cluster.wait_for_picks(task_ids)
time.sleep(1)
cluster.kill_arms()
cluster.kill_brains(2)

cluster.start_brain(0)
cluster.start_brain(1)
time.sleep(3)
cluster.run_command("ledger", "declare-lost", SITE, 2, "--disks-not-rolled-back")
start_suction_arms(cluster, 0, 1)
wait_until(lambda: len(list_repeated_tasks(cluster)) == len(task_ids), 10, 0.2)
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    not repeated_ids,
    f"{len(repeated_ids)} of 6 items moved twice; alarms={read_site_status(cluster)['alarms']}",
)
