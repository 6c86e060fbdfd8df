"""Shared by the cases about faults of hosts. Mounts need CAP_SYS_ADMIN: run those cases as root, or
under `unshare -r`.
"""

import ctypes
import os
import re
import subprocess

from case_harness import require_condition, wait_until
from cluster_harness import SITE_PATH

CLONE_NEWNS = 0x20000

# Uses one permit, waits for the file `report`, reports the pick and closes the runtime.
SUCTION_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        assert runtime.use_permit()
        print("permit used")
        while not os.path.exists("report"):
            run_stationary_tick(runtime)
        assert runtime.report_outcome(PickOutcome.PICKED)
        for _ in range(100):
            run_stationary_tick(runtime)
        print(f"has_journal_failed={runtime.get_status().has_journal_failed}")
"""


def enter_mount_namespace():
    """Moves this process, and its later children, to a private mount namespace."""
    libc = ctypes.CDLL(None, use_errno=True)
    require_condition(
        libc.unshare(CLONE_NEWNS) == 0,
        f"unshare(CLONE_NEWNS) failed: {os.strerror(ctypes.get_errno())}",
    )
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def bind_mount(source_path, target_path):
    subprocess.run(["mount", "--bind", source_path, target_path], check=True)


def unmount_path(path):
    subprocess.run(["umount", "--lazy", path], check=True)


def pick_during_outage(cluster, task_id):
    """Robot 0 gets the permit for `task_id`. The brains then stop, and the robot reports the pick
    and exits in order.

    Returns False if the runtime does not start.
    """
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": task_id})
    cluster.start_arm(0, SUCTION_ARM)
    wait_until(
        lambda: "permit used" in cluster.read_arm_output(0) or cluster.arms[0].poll() is not None,
        20,
    )
    if "ValueError" in cluster.read_arm_output(0):
        return False
    require_condition(
        "permit used" in cluster.read_arm_output(0), "the arm got no permit within 20 s"
    )
    cluster.kill_brains()
    (cluster.directory / "report").touch()
    require_condition(cluster.arms.pop(0).wait(10) == 0, "the arm program failed")
    return True


def replace_hosts_file(cluster, content):
    """Returns the path of a new file that replaces /etc/hosts. Needs enter_mount_namespace. No name
    server is asked."""
    hosts_path, switch_path = cluster.directory / "hosts", cluster.directory / "nsswitch.conf"
    hosts_path.write_text(content)
    switch_path.write_text("hosts: files\n")
    bind_mount(hosts_path, "/etc/hosts")
    bind_mount(switch_path, "/etc/nsswitch.conf")
    return hosts_path


def use_named_openpi_servers(cluster):
    """Gives brain N the server ws://gpu-N:1, which does not run. Returns the result of
    replace_hosts_file."""
    tables = re.split(r"(?m)^(?=\[)", cluster.config_path.read_text())
    text = "".join(table for table in tables if not re.match(r"\[+(control|policy)\b", table))
    text = re.sub(
        r"\[\[brains\]\]\nid = (\d+)\n", r'\g<0>openpi_servers = ["ws://gpu-\1:1"]\n', text
    )
    cluster.config_path.write_text(
        text + (cluster.project.directory / "examples/openpi/droid.toml").read_text()
    )
    return replace_hosts_file(
        cluster, "".join(f"127.0.0.1 gpu-{brain_id}\n" for brain_id in cluster.brain_ids)
    )
