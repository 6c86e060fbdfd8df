"""A task lists its attempts with their reason and result (TASK-11, SDK-24), also if its pick is
saved again after a restore (OPS-12).

A task is submitted after the backup, and an arm reports a short pick. The site is restored, the arm
reports the pick again, and the client submits the task again. CASE_CONTROL=1 submits the task
before the backup.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster

ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        runtime.report_outcome(PickOutcome.PICKED, reason="short_pick", result={"quantity": 2})
        while True:
            run_stationary_tick(runtime)
"""

cluster = Cluster(3)
cluster.start_brains()
if IS_CONTROL:
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "item"})
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "item"})
cluster.start_arm(0, ARM)
cluster.wait_for_picks(["item"])
cluster.kill_brains()
for brain_id in cluster.brain_ids:
    cluster.run_command(*cluster.prepare_restore("north.backup", brain_id))
cluster.start_brains()
cluster.wait_for_picks(["item"])
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "item"})
task = cluster.get_task("item")
details = [
    (attempt["outcome"], attempt["reason"], attempt["result"]) for attempt in task["attempts"]
]
finish_case(
    ("picked", "short_pick", {"quantity": 2}) in details,
    f"the task is {task['state']}, with the attempts {details}",
)
