"""A gripper whose sensor shows it empty must let the other one grasp (docs/guides/picks.md,
SDK-20).

Both grippers declare a holding signal. Under the permit the policy parks the unused left gripper at
20 mm, on nothing, and its signal stays false. 3 s later the policy closes the right one on an item.
Each of the openpi model's rows for the left gripper has a noise of 0.1 mm.

Control: the rows have no noise.
"""

import time

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Arm, Cluster, OpenpiServer, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, Joint, JointType, RobotRuntime

TABLES = '[[policy.openpi.inputs]]\nkey = "state"\njoints = ["shoulder", "left", "right"]\n'
NOISE = 0 if IS_CONTROL else 0.0001
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
PARKED_WIDTH, ITEM_WIDTH = 0.02, 0.04


def compute_actions(_):
    time.sleep(0.05)
    return goal + np.random.uniform(-NOISE, NOISE, (15, 1)) * [0, 1, 0]


def measure_state(positions, velocities):
    arm.runtime.set_holding_signal(1, False)
    arm.runtime.set_holding_signal(2, bool(positions[2] < ITEM_WIDTH))
    return np.maximum(positions, [-np.inf, 0, ITEM_WIDTH]), velocities


goal = np.array([0, 0.08, 0.08])
with Cluster(
    [SHOULDER, *GRIPPERS],
    openpi=OpenpiServer(compute_actions),
    openpi_tables=TABLES,
    settings={"permit_duration_s": 30},
) as cluster:
    cluster.run_command("robot", "enroll", "main", 0, "--output-directory", cluster.directory)
    sensor = GripSensor(GripSensorType.HOLDING_SIGNAL, latency_s=0.17)
    joints = [Joint(SHOULDER[0], JointType.REVOLUTE, *SHOULDER[2:])] + [
        Joint(name, JointType.GRIPPER, *limits, grip_sensor=sensor) for name, _, *limits in GRIPPERS
    ]
    arm = Arm(
        RobotRuntime(joints, cluster.directory / "main-0.toml", cluster.directory / "journal"),
        [0, 0.08, 0.08],
    )
    cluster.arms.append(arm)
    arm.measure = measure_state
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    goal[1] = PARKED_WIDTH
    cluster.run_ticks(3)
    goal[2] = 0
    has_grasped = cluster.run_ticks(5, lambda: arm.positions[2] < ITEM_WIDTH)
    refusal = arm.runtime.get_status().refusal
finish_case(
    has_grasped,
    f"commands={arm.positions.round(4)} on an item of {ITEM_WIDTH} m in the right gripper, "
    f"pick_state={arm.output.pick_state.name}, refusal={refusal[:70]!r}",
)
