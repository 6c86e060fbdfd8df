"""A repeated submission of a task that has just been cancelled must get 200 (TASK-1, TASK-3).

A restore and its resume run under a clock that is 400 days fast, at retention_days = 30. The clock
is corrected. A new task is cancelled, and its client repeats the submission. Control input: a
correct clock.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import DAY_S, add_task_settings, create_clock_launcher, resume_site

cluster = Cluster(1)
add_task_settings(cluster, retention_days=30)
cluster.start_brains()
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.kill_brains()
cluster.run_command(*cluster.prepare_restore("north.backup", 0))
cluster.start_brain(0, launcher=create_clock_launcher(cluster, 0 if IS_CONTROL else 400 * DAY_S))
resume_site(cluster)
cluster.kill_brains()
cluster.start_brains()
(task_id,) = cluster.submit_tasks("order", 1)
cluster.run_command("task", "cancel", SITE, task_id)
response = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": task_id})
finish_case(
    response.status == 200 and response.body["state"] == "cancelled",
    f"the duplicate got status {response.status}: {response.body}",
)
