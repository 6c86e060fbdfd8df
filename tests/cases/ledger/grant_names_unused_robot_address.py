"""Grants must carry the address of a robot_address name at which its brain listens (OPS-28).

Every robot_address has a name that no peer_address has. The name gains a second address, which the
resolver returns first, and the brains other than the leader restart and listen there. The leader is
drained, and an arm must still pick. Needs root, for a private hosts file. Control input: the name
keeps one address.
"""

import re
import subprocess

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from control_support import use_private_hosts_file

cluster = Cluster(3)
hosts_path = use_private_hosts_file(cluster.directory, "127.0.0.2 robots.test\n")
(cluster.directory / "host.conf").write_text("multi on\n")
subprocess.run(["mount", "--bind", cluster.directory / "host.conf", "/etc/host.conf"], check=True)
cluster.config_path.write_text(
    re.sub(
        r'(?m)^robot_address = "127\.0\.0\.1',
        'robot_address = "robots.test',
        cluster.config_path.read_text(),
    )
)
cluster.start_brains()
leader = cluster.get_leader()
if not IS_CONTROL:
    hosts_path.write_text("::1 robots.test\n127.0.0.2 robots.test\n")
for brain_id in set(cluster.brain_ids) - {leader[0]}:
    cluster.kill_brains(brain_id)
    cluster.start_brains()
cluster.run_command("config", "reload")
cluster.run_command("brain", "drain", leader[0])
cluster.start_arm(0)
task_id = cluster.submit_tasks("task", 1)[0]
has_picked = wait_until(lambda: cluster.get_task(task_id)["state"] == "picked", 30, 0.5)
require_condition(has_picked or cluster.get_leader() == leader, "the leader has changed")
finish_case(has_picked, f"has_picked={has_picked} with only the restarted brains in service")
