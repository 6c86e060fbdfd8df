#!/usr/bin/python3
"""An arm must get chunks from a multi-homed brain that it reaches at one of its addresses (P4).

Each of three brains has a name with two addresses: first one on the storage network, then one on
the robots' network. The brains listen for robots on the wildcard address. The arm has a route to
the robots' network only, and must run a chunk within 20 s.
"""

import os
import re
import subprocess
import sys
import time

# The case adds addresses, so it needs a network namespace even without the runner.
if not os.environ.get("CASE_HAS_NETWORK_NAMESPACE"):
    os.environ["CASE_HAS_NETWORK_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])

from case_harness import finish_case, require_condition, wait_until
from cluster_harness import ARM_HEADER, Cluster
from control_support import use_private_hosts_file

ARM_PROGRAM = """
runtime = open_runtime()
while True:
    for _ in range(100):
        run_stationary_tick(runtime)
    status = runtime.get_status()
    print(f"state={status.state.name} boot_count={status.boot_count} "
          f"chunks={status.counters.accepted_chunk_count} refusal={status.refusal!r}")
"""


def run_ip(arguments, launcher=()):
    subprocess.run([*launcher, "ip", *arguments.split()], check=True)


run_ip("link set lo up")
cluster = Cluster(3)
robot_host = cluster.start_process("robot-host", "unshare", "--net", "sleep", 90)
time.sleep(0.5)
robot_launcher = ("nsenter", "--net", "--target", str(robot_host.pid))
run_ip(f"link add name brain0 type veth peer name robot0 netns {robot_host.pid}")
run_ip("link set brain0 up")
run_ip("address add 192.0.2.200/25 dev robot0", robot_launcher)
run_ip("link set robot0 up", robot_launcher)
hosts_text, config_text = "", cluster.config_path.read_text()
for brain_id in cluster.brain_ids:
    addresses = [f"192.0.2.{1 + brain_id}", f"192.0.2.{129 + brain_id}"]
    run_ip(f"address add {addresses[0]}/25 dev lo")
    run_ip(f"address add {addresses[1]}/25 dev brain0")
    hosts_text += "".join(f"{address} brain-{brain_id}\n" for address in addresses)
    port = cluster.base_port + 3 * brain_id
    config_text = re.sub(
        rf'"127\.0\.0\.1:({port}|{port + 1})"', rf'"brain-{brain_id}:\1"', config_text)
use_private_hosts_file(cluster.directory, hosts_text)
cluster.config_path.write_text(config_text)
for brain_id in cluster.brain_ids:
    port = cluster.base_port + 3 * brain_id
    cluster.start_brain(
        brain_id, launcher=("sh", "-c", f'exec "$@" --listen-robot 0.0.0.0:{port}', "sh"))
cluster.start_brains()
print(subprocess.run(["getent", "ahostsv4", "brain-0"], capture_output=True, text=True).stdout)

(cluster.directory / "arm.py").write_text(ARM_HEADER + ARM_PROGRAM)
credentials_path, journal_path = cluster.enroll_robot(0)
print(credentials_path.read_text().splitlines()[-1])
cluster.start_process(
    "arm-0", *robot_launcher, sys.executable, "arm.py", credentials_path, journal_path)
has_chunk = wait_until(lambda: "state=CLOUD" in cluster.read_arm_output(0), 20)
print(cluster.run_command("robot", "show", "north", 0).stdout)
last_status = cluster.read_arm_output(0).splitlines()[-1]
require_condition("boot_count=0" not in last_status, f"the arm has not booted: {last_status}")
finish_case(has_chunk, last_status)
