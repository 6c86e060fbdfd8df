"""A slow clock must not get new tasks purged, also after a leader that was a little fast (OPS-17).

A write is committed under a clock that is 5 minutes fast. Four tasks are then picked under a clock
that is 100 days slow. With the clock corrected, `ledger archive` runs at retention_days = 90, and a
client repeats its submission. Control input: the first clock is correct.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    create_clock_launcher,
    list_repeated_tasks,
    start_suction_arms,
)


def restart_brain(offset_s):
    cluster.kill_brains()
    cluster.start_brain(0, launcher=create_clock_launcher(cluster, offset_s))
    cluster.start_brains()


cluster = Cluster(1)
add_task_settings(cluster, retention_days=90)
restart_brain(0 if IS_CONTROL else 300)
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("earlier", 1))
restart_brain(-100 * DAY_S)
cluster.wait_for_picks(cluster.submit_tasks("order", 4))
restart_brain(0)
archive = cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
cluster.submit_tasks("order", 4)
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    not repeated_ids, f"{len(repeated_ids)} of 4 items moved twice; archive: {archive.stdout}"
)
