"""The cursor of a consumer that has read every pick must continue after a restore (OPS-14,
TASK-20).

An old backup is restored, and the consumer reads one new pick. A newer backup, from after a purge,
is then found and restored. The consumer's cursor records that it has read past every purged pick,
so it must get exactly the next pick, and not status 400. Control input: no purge.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    restore_backup,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3)
add_task_settings(cluster, retention_days=30)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("first", 2))
cluster.run_command("ledger", "backup", SITE, "older.backup")
cluster.wait_for_picks(cluster.submit_tasks("second", 4))
time.sleep(1)
advance_clocks(cluster, 31 * DAY_S)
if not IS_CONTROL:
    cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
cluster.wait_for_picks(cluster.submit_tasks("third", 2))
cluster.run_command("ledger", "backup", SITE, "newer.backup")
cursor = cluster.read_picks()[-1]["cursor"]

restore_backup(cluster, "older.backup")
resume_site(cluster)
cluster.wait_for_picks(cluster.submit_tasks("fourth", 1))
cursor = cluster.read_picks(cursor)[-1]["cursor"]
time.sleep(2)
restore_backup(cluster, "newer.backup")
resume_site(cluster)
expected_ids = cluster.submit_tasks("fifth", 1)
cluster.wait_for_picks(expected_ids)
response = cluster.send_request("GET", f"{SITE_PATH}/picks?after={cursor}")
result = response.body.get("detail") or [pick["task_id"] for pick in response.body["picks"]]
finish_case(result == expected_ids, f"after={cursor} got status {response.status}: {result}")
