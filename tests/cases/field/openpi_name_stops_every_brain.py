"""One brain's openpi server whose name does not resolve stops neither the other brains nor the CLI
(OPS-28, LED-1, LED-4).

Brains 0 to 2 hold the ledger. Brain 3 holds none. After a power cut its GPU host stays off, and its
name no longer resolves, as with DHCP, Docker or Kubernetes. The ledger must restart by itself, and
`ledger status` must work.

Control: the name still resolves.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster, summarize_command
from field_support import enter_mount_namespace, use_named_openpi_servers

REPLICA_IDS = [0, 1, 2]

enter_mount_namespace()
cluster = Cluster(4)
hosts_path = use_named_openpi_servers(cluster)
require_condition(
    f"replicas = {REPLICA_IDS}" in cluster.config_path.read_text(),
    f"the replicas are not {REPLICA_IDS}",
)
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
task_ids = cluster.submit_tasks("task", 10)

cluster.kill_brains()
if not IS_CONTROL:
    hosts_path.write_text(hosts_path.read_text().replace("127.0.0.1 gpu-3\n", ""))
for brain_id in REPLICA_IDS:
    cluster.start_brain(brain_id)
tasks = wait_until(lambda: cluster.read_tasks_if_available(0), 10, 0.2) or {}
running_count = sum(brain.poll() is None for brain in cluster.brains.values())
status = cluster.run_command("ledger", "status", SITE, "--timeout", 3, check=False)
print(status.stderr)
finish_case(
    len(tasks) == len(task_ids) and status.returncode == 0,
    f"{running_count} of {len(REPLICA_IDS)} replicas' brains run, {len(tasks)} of {len(task_ids)}"
    f" tasks are readable, and `ledger status` has {summarize_command(status)}",
)
