"""A velocity limit must delay the opening of the gripper as it delays the closing (POL-11, POL-12).

docs/guides/policies.md: the time that the limit costs delays all joints, grippers included. Every
row has the destination, 0.5 rad away, and an open gripper. Control input: the first row stays
closed.
"""

import time

import numpy as np
from arm_harness import IS_CONTROL, Cluster, OpenpiServer, finish_case

JOINTS = [("shoulder", "revolute", -2.9, 2.9, 0.5, 15), ("gripper", "gripper", 0.0, 0.08, 0.2, 12)]
TABLES = '[[policy.openpi.inputs]]\nkey = "state"\njoints = ["shoulder", "gripper"]\n'
ITEM_WIDTH, MAX_DISTANCE = 0.05, 0.04


def compute_actions(observation):
    time.sleep(0.1)
    rows = np.tile(goal, (15, 1))
    if IS_CONTROL and abs(rows[0, 0] - observation["state"][0]) > 0.005:
        rows[0, 1] = 0
    return rows


goal = [1.0, 0.08]
server = OpenpiServer(compute_actions)
with Cluster(
    JOINTS, openpi=server, openpi_tables=TABLES, settings={"permit_duration_s": 30}
) as cluster:
    arm = cluster.add_arm(goal)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    goal[1] = 0
    assert cluster.run_ticks(6, lambda: arm.positions[1] < 0.02), "the gripper did not close"
    cluster.run_ticks(1)
    goal[:] = [1.5, 0.08]
    assert cluster.run_ticks(6, lambda: arm.positions[1] > ITEM_WIDTH), "the gripper did not open"
distance = abs(goal[0] - arm.positions[0])
finish_case(
    distance <= MAX_DISTANCE,
    f"the fingers released {distance:.3f} rad from the destination (limit {MAX_DISTANCE})",
)
