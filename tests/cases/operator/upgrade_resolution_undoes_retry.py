"""A recovery must not fail a queued task because of a resolution from an upgrade (OPS-12, P5).

While one replica still runs the older release, a doubt is resolved as `failed`. The arm returns and
reports that it moved nothing. After the upgrade a client retries the task, which is queued in the
next backup. That backup is restored. The second argument is an older release.
Control input: the upgrade ends before the resolution, so the retry is refused.
"""

import time

from case_harness import (
    IS_CONTROL,
    PROJECT,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import SITE, SITE_PATH, Cluster, summarize_command
from recovery_support import restore_backup

OFFLINE_FAILURE_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        print(f"use_permit={runtime.use_permit()}")
        while not os.path.exists("brains_stopped"):
            run_stationary_tick(runtime)
        runtime.report_outcome(PickOutcome.FAILED)
"""


def wait_for_ledger_version(ledger_version):
    def has_version():
        replicas = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"]
        return all((replica["ledger_version"] or 0) >= ledger_version for replica in replicas)

    require_condition(wait_until(has_version, 15), f"no ledger_version={ledger_version} in 15 s")


def start_brains(last_brain_project):
    cluster.project = last_brain_project
    cluster.start_brain(2)
    cluster.project = PROJECT
    cluster.start_brains()


released_project = get_released_project()
cluster = Cluster(3, project=released_project)
start_brains(released_project)
cluster.project = released_project
cluster.start_arm(0, OFFLINE_FAILURE_ARM)
[task_id] = cluster.submit_tasks("order", 1)
require_condition(
    wait_until(lambda: "use_permit=True" in cluster.read_arm_output(0), 15),
    "the arm used no permit within 15 s",
)
cluster.kill_brains()
(cluster.directory / "brains_stopped").touch()
cluster.arms.pop(0).wait(10)
start_brains(PROJECT if IS_CONTROL else released_project)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "in_doubt", 20, 0.2),
    "the task is not in doubt after 20 s",
)
cluster.run_command("task", "resolve", SITE, task_id, "failed")

cluster.kill_brains(2)
start_brains(PROJECT)
wait_for_ledger_version(3)
cluster.start_arm(0)
cluster.wait_for_cloud_control()
time.sleep(2)
cluster.kill_arms()
retry = cluster.run_command("task", "retry", SITE, task_id, check=False)
backup_state = cluster.get_task(task_id)["state"]
cluster.run_command("ledger", "backup", SITE, "north.backup")

restore_backup(cluster, "north.backup")
restored_state = cluster.get_task(task_id)["state"]
second_retry = cluster.run_command("task", "retry", SITE, task_id, check=False)
finish_case(
    restored_state == backup_state,
    f"the retry had {summarize_command(retry)}; the task is {backup_state} in the backup "
    f"and {restored_state} after its restore; another retry had "
    f"{summarize_command(second_retry)} and left it {cluster.get_task(task_id)['state']}",
)
