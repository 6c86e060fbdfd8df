"""A slow clock at the upgrade to ledger version 4 must not get new tasks purged (OPS-17, CTL-2).

A site of release 0.3.0 picks a task with a correct clock. Its brain restarts with this release and
a clock that is 100 days behind the site's newest write, and four tasks are picked. With the clock
corrected, `ledger archive` runs at retention_days = 90, and a client repeats its submission.
Control input: the site runs this release from the start.
"""

from case_harness import IS_CONTROL, PROJECT, Project, finish_case, get_released_project
from cluster_harness import SITE, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    create_clock_launcher,
    list_repeated_tasks,
    start_suction_arms,
)

released_project = Project(get_released_project().directory.parent / "0.3.0")
cluster = Cluster(1, project=PROJECT if IS_CONTROL else released_project)
add_task_settings(cluster, retention_days=90)
cluster.start_brains()
cluster.project = PROJECT
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("earlier", 1))
cluster.kill_brains()
cluster.start_brain(0, launcher=create_clock_launcher(cluster, -100 * DAY_S))
cluster.wait_for_picks(cluster.submit_tasks("order", 4))
cluster.kill_brains()
cluster.start_brains()
archive = cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
cluster.submit_tasks("order", 4)
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    not repeated_ids, f"{len(repeated_ids)} of 4 items moved twice; archive: {archive.stdout}"
)
