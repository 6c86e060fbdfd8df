"""A slow clock at the upgrade to ledger version 4 must not get new tasks purged (OPS-17, CTL-2).

A site of release 0.3.0 has picked a task at the right time. Its brain starts with this release and
a clock that is 100 days behind the site's newest write, and four tasks are picked. With the clock
corrected, `ledger archive` runs at retention_days = 90, and a client repeats its submission.
"""

import time

from case_harness import finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    create_clock_launcher,
    list_repeated_tasks,
    start_suction_arms,
)
from stored_files_harness import load_stored_files

cluster = Cluster(1)
load_stored_files(cluster, "purge_after_slow_clock_at_upgrade")
add_task_settings(cluster, retention_days=90)
store_age_s = int(time.time()) - int((cluster.directory / "unix_time.txt").read_text())
cluster.start_brain(0, launcher=create_clock_launcher(cluster, -store_age_s - 100 * DAY_S))
require_condition(wait_until(lambda: cluster.is_ready(0), 30), "brain 0 is not ready after 30 s")
start_suction_arms(cluster, 0)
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
