"""Working arms must not end in the fallback for good because one of three brains has other
policy.joints.

OPS-27 and docs/operations/operations.md: brains tolerate different versions of the file. CTL-6 and
P4: a robot whose owner cannot serve it moves to its standby within 2 s. docs/design/placement.md: a
robot probes the target before it moves. Brain 1 is drained, and restarted with a file in which one
joint limit differs. The other two have ample capacity. A brain that refuses to start, or that gets
no robot, passes too. Control input: brain 1 is restarted with the same joints.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE
from control_support import GantryArm, create_gantry_cluster, start_tick_thread, wait_for_chunks

cluster = create_gantry_cluster(3, 0.03)
cluster.start_brains()
cluster.run_command("robot", "enroll", SITE, "0-17", "--output-directory", cluster.directory)
arms = [GantryArm(cluster, robot_id) for robot_id in range(18)]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(3)

process = cluster.brains.pop(1)
process.terminate()
require_condition(process.wait() == 0, "brain 1 did not exit with status 0")
wait_for_chunks(arms)
other_path = cluster.directory / "other.toml"
other_path.write_text(
    cluster.config_path.read_text().replace(
        "max_velocity = 1.0", f"max_velocity = {1.0 if IS_CONTROL else 0.9}", 1
    )
)
cluster.start_brain(1, other_path)
time.sleep(15)
start_time = time.monotonic()
time.sleep(15)
stopped_arms = [
    arm
    for arm in arms
    if any(duration > 2 for _, duration in arm.list_fallback_intervals(start_time))
]
for arm in stopped_arms:
    print(f"fallback {arm.get_fallback_fraction(start_time):.0%}: {arm.describe_status()[:190]}")
finish_case(
    not stopped_arms,
    f"{len(stopped_arms)} of 18 arms that brains 0 and 2 had served were in fallback for over "
    f"2 s between 15 s and 30 s after the start of brain 1; it is ready: {cluster.is_ready(1)}",
)
