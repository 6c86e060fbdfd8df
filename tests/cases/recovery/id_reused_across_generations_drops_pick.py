"""A restore must count both picks of an id that a later generation has reused (B9, OPS-12).

The site has retention_days=2. After the first backup, arm 0 picks a task. A restore of a current
backup starts a generation. Three days later the task is archived, and arm 1 picks a new task with
its id. The operator restores the first backup, and switches on arm 1 before arm 0. The site must
count 2 picks, without the alarm picked_twice.
Control input: arm 0 is switched on first.

Release 0.4.0, which reused ids, runs the site until the last restore.
"""

import time

from case_harness import (
    IS_CONTROL,
    PROJECT,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import SITE, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    count_executions,
    read_site_status,
    restore_backup,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "backup", SITE, "first.backup")
cluster.wait_for_picks(cluster.submit_tasks("tote", 1, robot=0))
time.sleep(1)  # The arm journals the acknowledgement.
cluster.run_command("ledger", "backup", SITE, "second.backup")
restore_backup(cluster, "second.backup")
resume_site(cluster)
advance_clocks(cluster, 3 * DAY_S)
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
cluster.wait_for_picks(cluster.submit_tasks("tote", 1, robot=1))
time.sleep(1)
cluster.kill_arms()

cluster.project = PROJECT
restore_backup(cluster, "first.backup")
for index, robot_id in enumerate((0, 1) if IS_CONTROL else (1, 0)):
    start_suction_arms(cluster, robot_id)
    require_condition(
        wait_until(lambda: read_site_status(cluster)["unreported_robots"] == 1 - index, 20),
        f"robot {robot_id} did not report within 20 s",
    )
resume_site(cluster)
moved_count = sum(count_executions(cluster).values())
picked_count = read_site_status(cluster)["tasks"]["picked"]
alarm = cluster.get_task("tote-0")["alarm"]
finish_case(
    picked_count == moved_count and alarm != "picked_twice",
    f"the site counts {picked_count} picks for {moved_count} moved items; alarm: {alarm}",
)
