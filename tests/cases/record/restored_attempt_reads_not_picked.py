"""An attempt that may have moved its item must not be listed as `not_picked` (TASK-11, OPS-12).

A backup holds a task as `assigned`. The arm then uses its permit, and reports UNKNOWN with a
reason. After the restore the task is in doubt, and its `attempts` must not tell the operator that
this arm moved nothing.

Control: the backup is taken after the permit.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import restore_backup, resume_site

ARM = """
    def wait_for_file(runtime, name):
        while not os.path.exists(name):
            run_stationary_tick(runtime)

    with open_runtime() as runtime:
        wait_for_file(runtime, "request")
        wait_for_permit(runtime)
        assert runtime.use_permit()
        wait_for_file(runtime, "report")
        runtime.report_outcome(PickOutcome.UNKNOWN, reason="dropped_in_transit")
        while True:
            run_stationary_tick(runtime)
"""

cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0, ARM)
[task_id] = cluster.submit_tasks("task", 1)
backup_path = cluster.directory / "north.backup"
for state, file_name in (("assigned", "request"), ("started", "report"), ("in_doubt", None)):
    require_condition(
        wait_until(lambda: cluster.get_task(task_id)["state"] == state, 20),
        f"the task did not reach state={state} within 20 s",
    )
    if state == ("started" if IS_CONTROL else "assigned"):
        cluster.run_command("ledger", "backup", SITE, backup_path)
    if file_name:
        (cluster.directory / file_name).touch()
restore_backup(cluster, backup_path)
resume_site(cluster)
task = cluster.get_task(task_id)
attempts = [(entry["robot"], entry["outcome"], entry["reason"]) for entry in task["attempts"]]
finish_case(
    task["state"] == "in_doubt" and attempts[0][1] == "unknown",
    f"the task has state={task['state']} and attempts (robot, outcome, reason) {attempts}",
)
