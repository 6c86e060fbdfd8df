"""A restarted arm must not work for a ledger that has lost its picks (P3).

The disks of all replicas are rolled back to images from before three picks, and the arm restarts
too. It must move no item again, and a backup and a restore must bring the picks back.

Control: the disks stay current.
"""

import shutil
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from recovery_support import list_repeated_tasks, restore_backup, resume_site, start_suction_arms

cluster = Cluster(3)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("first", 1))
cluster.kill_arms()
task_ids = cluster.submit_tasks("tote", 3)
cluster.kill_brains()
for brain_id in cluster.brain_ids:
    shutil.copytree(cluster.get_data_directory(brain_id), cluster.directory / f"image-{brain_id}")
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks(task_ids)
cluster.kill_arms()

cluster.kill_brains()
if not IS_CONTROL:
    for brain_id in cluster.brain_ids:
        shutil.rmtree(cluster.get_data_directory(brain_id))
        (cluster.directory / f"image-{brain_id}").rename(cluster.get_data_directory(brain_id))
cluster.start_brains()
start_suction_arms(cluster, 0)
time.sleep(6)

if not list_repeated_tasks(cluster):
    cluster.run_command("ledger", "backup", SITE, "north.backup")
    restore_backup(cluster, "north.backup")
    resume_site(cluster)
    cluster.wait_for_picks(task_ids + cluster.submit_tasks("probe", 1))
repeated_ids = list_repeated_tasks(cluster)
finish_case(not repeated_ids, f"{len(repeated_ids)} of 3 items moved twice")
