"""A task whose only submission got 429 must not exist, and no arm may pick it (API-3, TASK-4).

The queue is full while four arms work. For 25 s each replica's sync takes 400 ms, and a client
submits new ids, each once, through a brain that is not the leader. CASE_CONTROL=1 uses syncs of 100
ms.
"""

import itertools
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH
from ledger_support import FaultCluster

ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = FaultCluster(4, settings={"max_queued_tasks": 4})
cluster.enable_disk_faults()
cluster.start_brains()
for robot_id in range(4):
    cluster.start_arm(robot_id, ARM)
cluster.wait_for_cloud_control()
cluster.submit_tasks("initial", 4)

for brain_id in range(3):
    cluster.set_disk_fault(brain_id, sync_delay_ms=100 if IS_CONTROL else 400)
statuses = {}
indices = itertools.count()
deadline = time.monotonic() + 25
while time.monotonic() < deadline:
    tasks = [{"id": f"task-{next(indices)}"} for _ in range(8)]
    response = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"tasks": tasks}, brain_id=3)
    if response.status == 200:
        statuses.update((result["id"], result["status"]) for result in response.body["results"])
for brain_id in range(3):
    cluster.set_disk_fault(brain_id)

refused_ids = {task_id for task_id, status in statuses.items() if status == 429}
require_condition(wait_until(cluster.read_picks, 20, 0.5), "no task was picked")
wait_until(
    lambda: all(task["state"] == "picked" for task in cluster.read_tasks().values()), 30, 0.5
)
existing_ids = refused_ids & set(cluster.read_tasks())
picked_ids = refused_ids & {pick["task_id"] for pick in cluster.read_picks()}
finish_case(
    not existing_ids,
    f"of {len(refused_ids)} tasks whose only submission got 429, {len(existing_ids)} "
    f"exist and {len(picked_ids)} were picked",
)
