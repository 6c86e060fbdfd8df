"""A forced recovery must not drop the records in secrets/revoked_keys/ because the brain cannot
list them (OPS-15).

The brains run as an unprivileged user, as under the packaged unit. While brain 2 is down, a task in
doubt is resolved as picked, and its robot is disabled. Brains 0 and 1 are then lost. In step 2 of
the checklist the operator copies the records with `sudo cp -a SOURCE/. secrets/revoked_keys/`,
which like `rsync -a` also copies the directory's owner and mode 0700. The start, the recovery or
the resume may be refused. If the site resumes, the key must stay revoked and the item must not move
again. Needs root and setpriv. Control input: the copy is followed by a chown to the brains' user.
"""

import os
import shutil
import subprocess
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster, summarize_command
from recovery_support import (
    add_task_settings,
    count_executions,
    pick_once_with_each_arm,
    start_suction_arms,
)
from stored_files_harness import count_records

USER_ID = 65534
CRASHING_ARM = """
    runtime = open_runtime()
    task = wait_for_permit(runtime)
    if runtime.use_permit():
        with open("executed_picks.txt", "a") as record_file:
            record_file.write(f"{task.id}\\n")
    os._exit(0)
"""


def pass_if_refused(*arguments):
    if (result := cluster.run_command(*arguments, check=False)).returncode > 0:
        finish_case(not IS_CONTROL, f"{arguments[1]} was refused: {summarize_command(result)}")


require_condition(os.geteuid() == 0, "the case needs root")
cluster = Cluster(3, settings={"permit_duration_s": 2})
add_task_settings(cluster, max_permit_duration_s=2)
cluster.start_brains()
cluster.enroll_robot(1)
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "first")
cluster.kill_arms()
(task_id,) = cluster.submit_tasks("order", 1)
time.sleep(0.5)
cluster.kill_brains(2)
cluster.start_arm(1, CRASHING_ARM)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "in_doubt", 20), "no task is in doubt"
)
cluster.kill_arms()
cluster.enroll_robot(1)[1].unlink()
cluster.run_command("task", "resolve", SITE, task_id, "picked")
cluster.run_command("robot", "disable", SITE, 1)
record_directory = cluster.directory / "secrets/revoked_keys"
require_condition(
    wait_until(lambda: count_records(record_directory.parent, ".resolved"), 5),
    "the resolution has no record"
)
cluster.kill_brains()

subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", cluster.directory], check=True)
source_directory = shutil.copytree(record_directory, cluster.directory / "collected_records")
subprocess.run(["cp", "-a", f"{source_directory}/.", record_directory], check=True)
if IS_CONTROL:
    shutil.chown(record_directory, USER_ID, USER_ID)
cluster.start_brain(
    2, launcher=("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")
)
time.sleep(2)
pass_if_refused("ledger", "force-recover", SITE, "--accept-data-loss")
start_suction_arms(cluster, 0)
cluster.wait_for_cloud_control()
pass_if_refused("ledger", "resume", SITE, "--accept-unreported", 1)
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
start_suction_arms(cluster, 1)
is_key_valid = wait_until(
    lambda: cluster.call_api("GET", f"{SITE_PATH}/robots/1")["mode"] == "cloud", 5
)
execution_count = count_executions(cluster)[task_id]
finish_case(
    execution_count == 1 and not is_key_valid,
    f"the item that was resolved as picked moved {execution_count} times; the revoked key "
    f"{'got' if is_key_valid else 'did not get'} cloud control",
)
