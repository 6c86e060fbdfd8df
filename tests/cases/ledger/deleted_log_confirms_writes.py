"""A task that is confirmed after the write-ahead logs were deleted is durable (API-1, LED-6, P5).

A cleanup job deletes *.log below each data directory while the brains run. Each replica still holds
all data in memory. The site must either refuse later tasks, or keep them across a SIGTERM and
restart of all brains. CASE_CONTROL=1 deletes nothing.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(3)
cluster.start_brains()
cluster.submit_tasks("early", 5)
if not IS_CONTROL:
    for log_path in cluster.directory.glob("data/*/site-0/*.log"):
        log_path.unlink()
time.sleep(3)
accepted_ids = {
    task_id
    for task_id in (f"late-{index}" for index in range(10))
    if cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": task_id}).status == 201
}
ready_count = sum(map(cluster.is_ready, cluster.brain_ids))
for brain in cluster.brains.values():
    brain.terminate()
for brain_id in cluster.brain_ids:
    cluster.brains.pop(brain_id).wait(30)
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)

tasks = wait_until(lambda: cluster.read_tasks_if_available(0), 10) or {}
stored_bytes = b"".join(path.read_bytes() for path in cluster.directory.glob("data/*/site-0*/*"))
stored_count = sum(task_id in tasks or task_id.encode() in stored_bytes for task_id in accepted_ids)
finish_case(
    accepted_ids <= set(tasks),
    f"{ready_count} brains were ready and confirmed {len(accepted_ids)} later tasks; after the "
    f"restart {len(accepted_ids & set(tasks))} are readable, and {stored_count} are in any store",
)
