"""A model's noise around an arm at rest must not hold the gripper (POL-11).

A 7-joint arm with the limits of a Franka arm is at its goal. Each row of the openpi model has that
goal with a noise of 0.02 rad (standard deviation), and a closed gripper. The stroke takes 0.5 s at
the gripper's limits.

Control: the noise is 0.005 rad.
"""

import json
import time

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, OpenpiServer, finish_case

ARM_JOINT_COUNT, ROW_COUNT = 7, 15
JOINTS = [(f"joint{index}", *SHOULDER[1:]) for index in range(ARM_JOINT_COUNT)] + [GRIPPER]
JOINT_NAMES = json.dumps([joint[0] for joint in JOINTS])
TABLES = f'[[policy.openpi.inputs]]\nkey = "state"\njoints = {JOINT_NAMES}\n'
NOISE = 0.005 if IS_CONTROL else 0.02
MAX_STROKE_S, TIMEOUT_S = 1.5, 5


def compute_actions(_):
    time.sleep(0.05)
    actions = np.tile(goal, (ROW_COUNT, 1))
    actions[:, :-1] += np.random.normal(0, NOISE, (ROW_COUNT, ARM_JOINT_COUNT))
    return actions


def measure_stroke(width):
    goal[-1] = width
    start_time = time.monotonic()
    cluster.run_ticks(TIMEOUT_S, lambda: abs(arm.positions[-1] - width) < 0.005)
    return time.monotonic() - start_time


goal = np.array([0.5] * ARM_JOINT_COUNT + [0.08])
with Cluster(
    JOINTS,
    openpi=OpenpiServer(compute_actions),
    openpi_tables=TABLES,
    settings={"permit_duration_s": 30},
) as cluster:
    arm = cluster.add_arm(goal)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    durations_s = [measure_stroke(0), measure_stroke(0.08)]
finish_case(
    np.mean(durations_s) < MAX_STROKE_S,
    f"with a noise of {NOISE} rad the closing took {durations_s[0]:.1f} s and the opening "
    f"{durations_s[1]:.1f} s (limit of the mean {MAX_STROKE_S} s, timeout {TIMEOUT_S} s)",
)
