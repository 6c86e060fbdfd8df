"""A repeated submission of a task that has just been picked must get 200 (TASK-1, TASK-3).

A restore and its resume run under a clock that is 400 days fast, at retention_days = 30. The clock
is corrected. A new task is picked, and its client repeats the submission, before and after the
`ledger archive` that the refusal recommends. Control input: a correct clock.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import (
    DAY_S,
    add_task_settings,
    create_clock_launcher,
    resume_site,
    start_suction_arms,
)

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
start_suction_arms(cluster, 0)
(task_id,) = cluster.submit_tasks("order", 1)
cluster.wait_for_picks([task_id])
first = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": task_id})
cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst")
second = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": task_id})
finish_case(
    first.status == second.status == 200,
    f"the duplicate got status {first.status}, and {second.status} after the archive:"
    f" {second.body.get('detail')}",
)
