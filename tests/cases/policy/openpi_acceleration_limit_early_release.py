"""An acceleration limit must delay the gripper as a velocity limit does (POL-11, POL-12).

docs/guides/policies.md: if a joint's limits delay the actions, all joints wait. That includes
grippers, whether they open or close. Every row has the destination, 0.14 rad
away, and an open gripper. The shoulder has the limits of a Franka arm. The item is 5 mm wider than
the grip.

Control input: max_velocity=0.5 and max_acceleration=15, so that the velocity limit costs the time.
"""

import time

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, OpenpiServer, finish_case

JOINTS = [(*SHOULDER[:4], 0.5, 15) if IS_CONTROL else SHOULDER, GRIPPER]
TABLES = '[[policy.openpi.inputs]]\nkey = "state"\njoints = ["shoulder", "gripper"]\n'
GRIP_WIDTH, ITEM_WIDTH, MAX_DISTANCE = 0.045, 0.05, 0.04


def compute_actions(_):
    time.sleep(0.05)
    return np.tile(goal, (15, 1))


goal = [1.0, 0.08]
server = OpenpiServer(compute_actions)
with Cluster(
    JOINTS, openpi=server, openpi_tables=TABLES, settings={"permit_duration_s": 30}
) as cluster:
    arm = cluster.add_arm(goal)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    goal[1] = GRIP_WIDTH
    assert cluster.run_ticks(6, lambda: arm.positions[1] < 0.046), "the gripper did not close"
    cluster.run_ticks(1)
    goal[:] = [1.14, 0.08]
    assert cluster.run_ticks(6, lambda: arm.positions[1] > ITEM_WIDTH), "the gripper did not open"
distance = abs(goal[0] - arm.positions[0])
finish_case(
    distance <= MAX_DISTANCE,
    f"the fingers released {distance:.3f} rad from the destination of a 0.14 rad motion (limit"
    f" {MAX_DISTANCE})",
)
