"""`ledger archive` after a restore must not remove unexpired picks from the feed (B9, OPS-14).

The site has retention_days=2. After the backup, two arms pick one task each, and those are archived
three days later. A consumer has read them. Each arm then picks three more tasks, and every replica
is lost. The operator restores the backup, resumes, and runs `ledger archive`, as
docs/operations/retention.md says. The six picks are seconds old, so the feed must still deliver
them. Control input: the backup is taken after the first two picks.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    advance_clocks,
    pick_once_with_each_arm,
    restore_backup,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3)
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
cluster.wait_for_cloud_control()
if not IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "north.backup")
pick_once_with_each_arm(cluster, "old")
if IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "north.backup")
cursor = cluster.call_api("GET", f"{SITE_PATH}/picks?after=0")["next"]
advance_clocks(cluster, 3 * DAY_S)
print(cluster.run_command("ledger", "archive", SITE, "first.jsonl.zst").stdout.strip())
for index in range(3):
    pick_once_with_each_arm(cluster, f"recent{index}")
recent_ids = {pick["task_id"] for pick in cluster.read_picks(cursor)}

restore_backup(cluster, "north.backup")
resume_site(cluster)
print("feed before the archive:", [pick["task_id"] for pick in cluster.read_picks()])
print(cluster.run_command("ledger", "archive", SITE, "second.jsonl.zst").stdout.strip())
response = cluster.send_request("GET", f"{SITE_PATH}/picks?after={cursor}")
print(response)
missing_ids = recent_ids - {pick["task_id"] for pick in cluster.read_picks()}
finish_case(
    not missing_ids,
    f"after=0 omits {len(missing_ids)} of {len(recent_ids)} unexpired picks; the consumer's"
    f" cursor {cursor} gets status {response.status}",
)
