"""A store with a missing file must be quarantined, and not be used as if it were complete (LED-6).

While the site is stopped, a clean-up of `*.log` files deletes each replica's write-ahead log. With
a majority of empty stores the ledger waits for an operator. It must not serve a state that lacks
confirmed tasks. CASE_CONTROL=1 deletes `MANIFEST-*` instead.
"""

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(3)
cluster.start_brains()
task_ids = cluster.submit_tasks("task", 100)
cluster.kill_brains()
for brain_id in range(3):
    for path in cluster.get_data_directory(brain_id).rglob("MANIFEST-*" if IS_CONTROL else "*.log"):
        path.unlink()
    cluster.start_brain(brain_id)

is_serving = wait_until(lambda: cluster.read_tasks_if_available(0) is not None, 10)
quarantined_count = sum(
    len(replica["quarantined_stores"])
    for replica in cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"]
)
if not is_serving:
    finish_case(
        True, f"the ledger waits for an operator, with {quarantined_count} quarantined stores"
    )
missing_count = len(set(task_ids) - set(cluster.read_tasks()))
hold = cluster.call_api("GET", f"{SITE_PATH}/status")["hold"]
finish_case(
    missing_count == 0 or hold is not None,
    f"the ledger serves without {missing_count} of 100 accepted tasks, with hold={hold} and "
    f"{quarantined_count} quarantined stores",
)
