"""A resume must not repeat picks that other arms' reports show to be missing (P3).

Arms 0 and 1 pick in turn after the backup. The ledger is lost, and arm 0 returns with a disk image
from the time of the backup, so its report looks complete. The feed position of arm 1's pick shows
that a pick is missing. The operator tries a plain `ledger resume`, and after a refusal cancels the
task of arm 0 and names that arm.

Control: arm 0 keeps its journal, and the plain resume must succeed.
"""

import shutil
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    list_repeated_tasks,
    pick_once_with_each_arm,
    restore_backup,
    start_suction_arms,
    wait_for_reports,
)

cluster = Cluster(3)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
pick_once_with_each_arm(cluster, "first")
time.sleep(1)
cluster.kill_arms()
shutil.copy(cluster.directory / "journal-0", cluster.directory / "journal.image")
task_ids = [cluster.submit_tasks(f"tote-{robot_id}", 1, robot=robot_id)[0] for robot_id in (0, 1)]
cluster.run_command("ledger", "backup", SITE, "north.backup")
for robot_id, task_id in enumerate(task_ids):
    start_suction_arms(cluster, robot_id)
    cluster.wait_for_picks([task_id])
# The permit of this task follows the acknowledgement of the previous pick in the journal.
cluster.wait_for_picks(cluster.submit_tasks("last", 1, robot=1))
cluster.kill_arms()

restore_backup(cluster, "north.backup")
if not IS_CONTROL:
    shutil.copy(cluster.directory / "journal.image", cluster.directory / "journal-0")
start_suction_arms(cluster, 0, 1)
wait_for_reports(cluster)
result = cluster.run_command("ledger", "resume", SITE, check=IS_CONTROL)
if "no robot has reported 1 of them" in result.stderr:
    cluster.call_api("POST", f"{SITE_PATH}/tasks/{task_ids[0]}/cancel")
    cluster.run_command("ledger", "resume", SITE, "--accept-unreported", 0)
pick_once_with_each_arm(cluster, "probe")
repeated_ids = list_repeated_tasks(cluster)
finish_case(not repeated_ids, f"{len(repeated_ids)} items moved twice")
