"""A pick that is synced to the journal is reported after a restart, although the disk has become
read-only (SDK-23, SDK-27).

The robot reports a pick during an outage, and closes its runtime. Its file system is then mounted
read-only, as after an error of an SD card. The restarted robot must report the pick, and take no
task.

Control: the disk is full instead of read-only.
"""

import subprocess

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from field_support import enter_mount_namespace, pick_during_outage, unmount_path

enter_mount_namespace()
cluster = Cluster(3)
cluster.start_brains()
credentials_path, _ = cluster.enroll_robot(0)
mount_point = cluster.directory / "card"
mount_point.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "card", mount_point], check=True)
cluster.enroll_robot = lambda robot_id: (credentials_path, mount_point / "journal")
require_condition(pick_during_outage(cluster, "reported"), "the runtime did not start")
if IS_CONTROL:
    subprocess.run(
        ["dd", "if=/dev/zero", f"of={mount_point}/filler", "bs=4k", "count=512"],
        capture_output=True,
    )
else:
    subprocess.run(["mount", "-o", "remount,ro", mount_point], check=True)

cluster.start_brains()
cluster.submit_tasks("new", 1)
cluster.start_arm(0)
wait_until(lambda: cluster.get_task("reported")["state"] == "picked", 12, 0.2)
states = {task_id: task["state"] for task_id, task in cluster.read_tasks().items()}
arm_state = (
    "runs"
    if cluster.arms[0].poll() is None
    else f"ended with {cluster.read_arm_output(0).splitlines()[-1]}"
)
cluster.kill_arms()
unmount_path(mount_point)
finish_case(
    states == {"reported": "picked", "new-0": "queued"},
    f"the tasks are {states}; the robot's program {arm_state}",
)
