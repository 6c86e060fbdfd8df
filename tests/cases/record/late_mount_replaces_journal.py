"""A journal whose volume is mounted after the arm has started keeps its picks (SDK-23, LED-12).

The journal holds a reported pick that the ledger has not saved. The arm starts before the
journal's volume is mounted, makes 10 picks after the mount, and is restarted. The first pick must
then be saved. The runtime may also refuse to start, or to work, with the wrong journal.

Control: the arm is stopped before the mount, and makes those picks on the empty mount point.
"""

import sys
import textwrap

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import ARM_HEADER, Cluster
from field_support import bind_mount, enter_mount_namespace, pick_during_outage, unmount_path
from recovery_support import SUCTION_ARM

TASK_ID = "unsaved-pick"
LATER_PICK_COUNT = 10

enter_mount_namespace()
cluster = Cluster(3)
cluster.start_brains()
require_condition(pick_during_outage(cluster, TASK_ID), "the runtime did not start")
cluster.start_brains()
credentials_path, journal_path = cluster.enroll_robot(0)
mount_point, volume_directory = cluster.directory / "mount", cluster.directory / "volume"
mount_point.mkdir()
volume_directory.mkdir()
journal_path = journal_path.rename(volume_directory / "journal")
program_path = cluster.directory / "suction_arm.py"
program_path.write_text(ARM_HEADER + textwrap.dedent(SUCTION_ARM))


def start_arm():
    cluster.arms[0] = cluster.start_process(
        "arm-0", sys.executable, program_path, credentials_path, mount_point / "journal"
    )


start_arm()
cluster.submit_tasks("before-mount", 1)
wait_until(cluster.read_picks, 10)
if not IS_CONTROL:
    bind_mount(volume_directory, mount_point)
cluster.submit_tasks("later", LATER_PICK_COUNT)
wait_until(lambda: len(cluster.read_picks()) > LATER_PICK_COUNT, 15)
cluster.kill_arms()
if IS_CONTROL:
    bind_mount(volume_directory, mount_point)
has_record = TASK_ID.encode() in journal_path.read_bytes()
start_arm()
wait_until(lambda: cluster.get_task(TASK_ID)["state"] == "picked", 8)
state = cluster.get_task(TASK_ID)["state"]
cluster.kill_arms()
unmount_path(mount_point)
finish_case(
    state == "picked",
    f"the journaled pick has state={state}; the journal on the volume "
    f"{'kept' if has_record else 'lost'} its record",
)
