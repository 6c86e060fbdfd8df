"""Confirmed resolutions must survive a crash of the replicas and a later restore (OPS-15, LED-1).

Every sync takes 10 ms. After a backup, a script resolves 100 doubts as `picked`. The three replicas
are killed once the last is confirmed, and restart with every resolution. Later the backup is
restored, with the records of every data directory and of `secrets/`.
Control input: the replicas are killed 5 s after the last confirmation.
"""

import shutil
import subprocess
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster, format_counts
from recovery_support import read_site_status, restore_backup, wait_for_reports
from stored_files_harness import count_records

TASK_COUNT = 100
SYNC_DELAY_MS = 10
ROBOT_IDS = range(3)
UNSURE_ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.UNKNOWN)
"""
SYNC_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) { usleep(DELAY_US); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { usleep(DELAY_US); return syscall(SYS_fdatasync, descriptor); }
"""

cluster = Cluster(3)
library_path = cluster.directory / "sync_delay.so"
subprocess.run(
    [
        "cc",
        "-shared",
        "-fPIC",
        f"-DDELAY_US={1000 * SYNC_DELAY_MS}",
        "-x",
        "c",
        "-",
        "-o",
        library_path,
    ],
    input=SYNC_LIBRARY_SOURCE,
    text=True,
    check=True,
)
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id, launcher=("env", f"LD_PRELOAD={library_path}"))
cluster.start_brains()
for robot_id in ROBOT_IDS:
    cluster.start_arm(robot_id, UNSURE_ARM)
cluster.submit_tasks("order", TASK_COUNT)
require_condition(
    wait_until(lambda: read_site_status(cluster)["tasks"]["in_doubt"] == TASK_COUNT, 60, 0.5),
    f"fewer than TASK_COUNT={TASK_COUNT} tasks are in doubt after 60 s",
)
cluster.run_command("ledger", "backup", SITE, "north.backup")

for task in cluster.read_tasks().values():
    cluster.call_api(
        "POST",
        f"{SITE_PATH}/tasks/{task['id']}/resolve",
        {"resolution": "picked", "attempt": task["attempt"]},
    )
time.sleep(5 if IS_CONTROL else 0)
for brain in cluster.brains.values():
    brain.kill()
cluster.kill_brains()
cluster.start_brains()
require_condition(
    read_site_status(cluster)["tasks"]["picked"] == TASK_COUNT,
    "the restarted ledger lacks a resolution",
)
time.sleep(3)

cluster.kill_brains()
record_directory = cluster.directory / "secrets/revoked_keys"
for source_directory in cluster.directory.glob("data/*/revoked_keys"):
    shutil.copytree(source_directory, record_directory, dirs_exist_ok=True)
record_count = count_records(record_directory.parent, ".resolved")
restore_backup(cluster, "north.backup")
wait_for_reports(cluster)
states = [task["state"] for task in cluster.read_tasks().values()]
finish_case(
    set(states) == {"picked"},
    f"all hosts together had {record_count} of {TASK_COUNT} resolution records; after the "
    f"restore the tasks are {format_counts(states)}",
)
