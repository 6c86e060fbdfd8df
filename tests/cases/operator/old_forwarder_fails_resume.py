"""`ledger resume` must work while a brain without a replica runs an older release (OPS-21).

The three replicas run this release, and are restored. A fourth brain still runs the release in the
second argument. The command is idempotent and selects a brain at random, so it runs 50 times.
Control input: the fourth brain runs this release.
"""

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project
from cluster_harness import SITE, Cluster, format_counts, summarize_command

REPLICA_IDS = (0, 1, 2)

cluster = Cluster(4, project=PROJECT if IS_CONTROL else get_released_project())
cluster.start_brain(3)
cluster.project = PROJECT
cluster.start_brains()
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.kill_brains(*REPLICA_IDS)
for brain_id in REPLICA_IDS:
    cluster.run_command(*cluster.prepare_restore("north.backup", brain_id))
cluster.start_brains()
results = [cluster.run_command("ledger", "resume", SITE, check=False) for _ in range(50)]
finish_case(
    all(result.returncode == 0 for result in results),
    f"ledger resume had {format_counts(map(summarize_command, results))}",
)
