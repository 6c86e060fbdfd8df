"""A replica that was restored from another backup must join the ledger, or say that its backup
differs (MON-6, LED-3).

A script restores all replicas within one second. By mistake, host 0 has a backup of an earlier
generation, with a higher index. Within 15 s every brain must be ready, or `ledger status` must name
the backup as the cause. Control input: host 0 is restored 1.2 s before the others.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster, run_concurrent_calls
from recovery_support import restore_backup, resume_site

cluster = Cluster(3)
cluster.start_brains()
cluster.run_command("ledger", "backup", SITE, "first.backup")
for index in range(30):
    cluster.submit_tasks(f"order-{index}", 1)
cluster.run_command("ledger", "backup", SITE, "old.backup")
restore_backup(cluster, "first.backup")
resume_site(cluster)
cluster.run_command("ledger", "backup", SITE, "new.backup")


def restore_replica(brain_id):
    time.sleep(1.2 if IS_CONTROL and brain_id else 0)
    cluster.run_command(
        *cluster.prepare_restore("new.backup" if brain_id else "old.backup", brain_id)
    )


cluster.kill_brains()
time.sleep(2 - time.time() % 1)
run_concurrent_calls(restore_replica, 3)
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
is_ready = wait_until(lambda: all(map(cluster.is_ready, cluster.brain_ids)), 15)
replica = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"][0]
finish_case(
    is_ready or "backup" in (replica["detail"] or ""),
    f"replica 0 is {replica['role']}: {replica['detail']}",
)
