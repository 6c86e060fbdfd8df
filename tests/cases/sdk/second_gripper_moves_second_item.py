"""One permit moves at most one item, with two grippers too (SDK-17).

Both grippers declare a WIDTH sensor. The left one grasps a 60 mm item, and the arm carries it for
0.5 rad. The right one then grasps a 20 mm item, and the arm carries both.

Control: the left gripper releases its item before the right one closes.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Arm, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, Joint, JointType, RobotRuntime

POLICY = """
serve_policy(lambda batch: [plan_motion(entry, entry.tensors["goal"]) for entry in batch],
             example_tensors={"goal": np.zeros(3)})
"""
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
MIN_POSITIONS = [-np.inf, 0.06, 0.02]

with Cluster([SHOULDER, *GRIPPERS], POLICY, settings={"permit_duration_s": 30}) as cluster:
    cluster.run_command("robot", "enroll", "main", 0, "--output-directory", cluster.directory)
    sensor = GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.02)
    joints = [Joint(SHOULDER[0], JointType.REVOLUTE, *SHOULDER[2:])] + [
        Joint(name, JointType.GRIPPER, *limits, grip_sensor=sensor) for name, _, *limits in GRIPPERS
    ]
    arm = Arm(
        RobotRuntime(joints, cluster.directory / "main-0.toml", cluster.directory / "journal"),
        [0, 0.08, 0.08],
    )
    cluster.arms.append(arm)
    arm.measure = lambda positions, velocities: (np.maximum(positions, MIN_POSITIONS), velocities)
    arm.set_goal(0, 0.08, 0.08)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    left_width = 0.08 if IS_CONTROL else 0
    for goal in [
        (0, 0, 0.08),
        (0.5, 0, 0.08),
        (0.5, left_width, 0.08),
        (0.5, left_width, 0),
        (1, left_width, 0),
    ]:
        arm.set_goal(*goal)
        cluster.run_ticks(2)
    refusal = arm.runtime.get_status().refusal
finish_case(
    arm.positions[2] > MIN_POSITIONS[2],
    f"commands={arm.positions.round(3)} on items of {MIN_POSITIONS[1:]} m, "
    f"pick_state={arm.output.pick_state.name}, refusal={refusal[:70]!r}",
)
