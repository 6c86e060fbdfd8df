"""A joint at the end of its range must not prevent an openpi model's grasp (POL-11).

A fast model commands 0.05 rad beyond max_position, which is accepted and clamped, and closes the
gripper. Release 0.3.0 closes it in 0.4 s. Control input: exactly max_position.
"""

import time

import numpy as np
from arm_harness import IS_CONTROL, Cluster, OpenpiServer, finish_case

JOINTS = [("shoulder", "revolute", -2.9, 2.9, 0.25, 15), ("gripper", "gripper", 0.0, 0.08, 0.2, 12)]
TABLES = '[[policy.openpi.inputs]]\nkey = "state"\njoints = ["shoulder", "gripper"]\n'

goal = [2.9, 0.08]
server = OpenpiServer(lambda observation: np.tile(goal, (15, 1)))
with Cluster(
    JOINTS, openpi=server, openpi_tables=TABLES, settings={"permit_duration_s": 30}
) as cluster:
    arm = cluster.add_arm(goal)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    goal[0] += 0 if IS_CONTROL else 0.05
    cluster.run_ticks(1)
    goal[1] = 0
    start_time = time.monotonic()
    has_closed = cluster.run_ticks(6, lambda: arm.positions[1] < 0.02)
    finding = (
        f"after {time.monotonic() - start_time:.1f} s the gripper has width={arm.positions[1]:.3f}"
        f", with is_on_chunk={arm.is_on_chunk()} and refusal={arm.runtime.get_status().refusal!r}"
    )
finish_case(has_closed, finding)
