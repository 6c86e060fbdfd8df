"""A confirmed resolution survives a crash of the brains and a later restore (OPS-15, LED-1).

Each sync takes 30 ms. An operator resolves 40 doubts as `picked`, one after another, and the
brains are then killed. They restart with intact disks, and have every pick. Later a backup from
before the resolutions is restored, with all of `revoked_keys/`. Every task must be `picked`.

Control: the brains are killed 10 s after the last resolution.
"""

import os
import shutil
import subprocess
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster, format_counts
from recovery_support import restore_backup, resume_site

TASK_COUNT = 40
ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.UNKNOWN)
"""
SYNC_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) { usleep(30000); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { usleep(30000); return syscall(SYS_fdatasync, descriptor); }
"""


def list_states():
    return [task["state"] for task in cluster.read_tasks().values()]


cluster = Cluster(3)
library_path = cluster.directory / "slow_sync.so"
subprocess.run(
    ["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
    input=SYNC_LIBRARY_SOURCE,
    text=True,
    check=True,
)
os.environ["LD_PRELOAD"] = str(library_path)
cluster.start_brains()
del os.environ["LD_PRELOAD"]
cluster.start_arm(0, ARM)
task_ids = cluster.submit_tasks("task", TASK_COUNT)
require_condition(
    wait_until(lambda: set(list_states()) == {"in_doubt"}, 40, 0.2),
    "not every task was in doubt within 40 s",
)
backup_path = cluster.directory / "north.backup"
cluster.run_command("ledger", "backup", SITE, backup_path)
for task in cluster.read_tasks().values():
    cluster.call_api(
        "POST",
        f"{SITE_PATH}/tasks/{task['id']}/resolve",
        {"resolution": "picked", "attempt": task["attempt"]},
    )
time.sleep(10 if IS_CONTROL else 0)
cluster.kill_brains()
cluster.start_brains()
require_condition(set(list_states()) == {"picked"}, "the restart lost a resolution")
time.sleep(3)

cluster.kill_brains()
for directory in cluster.directory.glob("data/*/revoked_keys"):
    shutil.copytree(directory, cluster.directory / "secrets/revoked_keys", dirs_exist_ok=True)
restore_backup(cluster, backup_path)
resume_site(cluster)
states = list_states()
finish_case(
    states == ["picked"] * TASK_COUNT,
    f"{TASK_COUNT} tasks were resolved as picked; after the restore: {format_counts(states)}",
)
