"""A restore must not remove unexpired picks from the feed (B9, OPS-12, OPS-14).

The site has retention_days=2. After the backup, two arms pick one task each, which a consumer
reads. Three days later those are archived. Each arm picks three tasks with new ids and one with a
purged id, and every replica is lost. The operator restores the backup and resumes, and purges
nothing. The feed must deliver the eight picks that the consumer has not read.
Control input: no id is reused.

Release 0.4.0, which reused ids, runs the site until the last restore.
"""

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project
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


def read_pick_keys(cursor):
    return {(pick["task_id"], pick["attempt"]) for pick in cluster.read_picks(cursor)}


cluster = Cluster(3, project=get_released_project("0.4.0"))
add_task_settings(cluster, retention_days=2)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
cluster.wait_for_cloud_control()
cluster.run_command("ledger", "backup", SITE, "north.backup")
pick_once_with_each_arm(cluster, "tote")
cursor = cluster.call_api("GET", f"{SITE_PATH}/picks?after=0")["next"]
advance_clocks(cluster, 3 * DAY_S)
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
for prefix in ("order0", "order1", "order2", "crate" if IS_CONTROL else "tote"):
    pick_once_with_each_arm(cluster, prefix)
recent_keys = read_pick_keys(cursor)

cluster.project = PROJECT
restore_backup(cluster, "north.backup")
resume_site(cluster)
response = cluster.send_request("GET", f"{SITE_PATH}/picks?after={cursor}")
missing_keys = recent_keys - read_pick_keys(cursor if response.status == 200 else "0")
finish_case(
    not missing_keys,
    f"the feed omits {len(missing_keys)} of {len(recent_keys)} unexpired picks; the consumer's"
    f" cursor {cursor} gets status {response.status}",
)
