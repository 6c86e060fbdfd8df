"""A restore must count every reported pick of a reused id (B9, OPS-12).

The site has retention_days=2. After the backup, arms 0, 1 and 2 each pick a task with one id, three
days apart, and the first two tasks are archived. The operator restores the backup, and switches the
arms on in the order 2, 1, 0. The site must count 3 picks.
Control input: the order is 0, 1, 2.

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

ROBOT_IDS = (0, 1, 2)

cluster = Cluster(3, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
start_suction_arms(cluster, *ROBOT_IDS)
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "backup", SITE, "north.backup")
for robot_id in ROBOT_IDS:
    advance_clocks(cluster, 3 * robot_id * DAY_S)
    cluster.run_command("ledger", "archive", SITE, f"north-{robot_id}.jsonl.zst")
    cluster.wait_for_picks(cluster.submit_tasks("tote", 1, robot=robot_id))
    time.sleep(1)  # The arm journals the acknowledgement.
cluster.kill_arms()

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
for index, robot_id in enumerate(ROBOT_IDS if IS_CONTROL else reversed(ROBOT_IDS)):
    start_suction_arms(cluster, robot_id)
    require_condition(
        wait_until(lambda: read_site_status(cluster)["unreported_robots"] == 2 - index, 20),
        f"robot {robot_id} did not report within 20 s",
    )
resume_site(cluster)
moved_count = sum(count_executions(cluster).values())
picked_count = read_site_status(cluster)["tasks"]["picked"]
finish_case(
    picked_count == moved_count,
    f"the site counts {picked_count} picks for {moved_count} moved items;"
    f" alarm: {cluster.get_task('tote-0')['alarm']}",
)
