"""A recovery must not fail a queued task because of a resolution from an upgrade (OPS-12, P5).

The stored site has ledger version 1, because one replica ran release 0.1.0. A doubt was resolved as
`failed`, and the arm's journal holds that it moved nothing. After the upgrade the arm returns, and
a client retries the task, which is queued in the next backup. That backup is restored.
"""

import time

from case_harness import finish_case
from cluster_harness import SITE, Cluster, summarize_command
from recovery_support import restore_backup
from stored_files_harness import load_stored_files

task_id = "order-0"
cluster = Cluster(3)
load_stored_files(cluster, "upgrade_resolution_undoes_retry")
cluster.start_brains()
cluster.start_arm(0)
cluster.wait_for_cloud_control()
time.sleep(2)
cluster.kill_arms()
retry = cluster.run_command("task", "retry", SITE, task_id, check=False)
backup_state = cluster.get_task(task_id)["state"]
cluster.run_command("ledger", "backup", SITE, "north.backup")

restore_backup(cluster, "north.backup")
restored_state = cluster.get_task(task_id)["state"]
second_retry = cluster.run_command("task", "retry", SITE, task_id, check=False)
finish_case(
    restored_state == backup_state,
    f"the retry had {summarize_command(retry)}; the task is {backup_state} in the backup "
    f"and {restored_state} after its restore; another retry had "
    f"{summarize_command(second_retry)} and left it {cluster.get_task(task_id)['state']}",
)
