"""One permit moves at most one item, with two grippers too (SDK-17, P3).

Both grippers declare a width sensor with a resolution of 0.5 mm and a latency of 170 ms; the
measurement lags by 160 ms. The left item is soft and 60 mm wide: it keeps the fingers above their
command by 8% of its compression. The policy closes the left gripper fully, and then relaxes it to
35 mm, where the item keeps the fingers 2 mm (4 x resolution) above the command. Meanwhile it closes
the right gripper on a rigid 74 mm item. The arm then moves by 0.5 rad.

Control: the left gripper does not relax.
"""

from collections import deque

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Arm, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, Joint, JointType, RobotRuntime

POLICY = """
serve_policy(lambda batch: [plan_motion(entry, entry.tensors["goal"]) for entry in batch],
             example_tensors={"goal": np.zeros(3)})
"""
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
RESOLUTION = 0.0005
SENSOR = GripSensor(GripSensorType.WIDTH, resolution=RESOLUTION, latency_s=0.17)
ITEM_WIDTHS, STIFFNESSES = np.array([0.06, 0.074]), np.array([0.08, 1])


def compute_excess_widths(positions):
    """Returns how far each item keeps the real fingers above their command."""
    return STIFFNESSES * np.maximum(ITEM_WIDTHS - positions[1:], 0)


with Cluster([SHOULDER, *GRIPPERS], POLICY, settings={"permit_duration_s": 30}) as cluster:
    cluster.run_command("robot", "enroll", "main", 0, "--output-directory", cluster.directory)
    joints = [Joint(SHOULDER[0], JointType.REVOLUTE, *SHOULDER[2:])] + [
        Joint(name, JointType.GRIPPER, *limits, grip_sensor=SENSOR) for name, _, *limits in GRIPPERS
    ]
    paths = cluster.directory / "main-0.toml", cluster.directory / "journal-0"
    arm = Arm(RobotRuntime(joints, *paths), [0, 0.08, 0.08])
    cluster.arms.append(arm)
    widths = deque(maxlen=32)

    def measure_state(positions, velocities):
        widths.append(positions[1:] + compute_excess_widths(positions))
        return np.array([positions[0], *widths[0]]), velocities

    arm.measure = measure_state
    arm.set_goal(0, 0.08, 0.08)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    left_goal = 0 if IS_CONTROL else 0.035
    for goal in [(0, 0, 0.08), (0, left_goal, 0.03), (0.5, left_goal, 0.03)]:
        arm.set_goal(*goal)
        cluster.run_ticks(2.5)
assert arm.positions[0] > 0.4, arm.positions
excess_widths = compute_excess_widths(arm.positions)
held_count = int((excess_widths > 2 * RESOLUTION).sum())
finish_case(
    held_count == 1,
    f"under one permit the arm moved {held_count} items; commands {arm.positions[1:].round(4)}, "
    f"real widths above them {excess_widths.round(4)}; pick_state={arm.output.pick_state.name}",
)
