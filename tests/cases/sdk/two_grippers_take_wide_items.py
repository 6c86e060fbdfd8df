"""One permit moves at most one item, with two grippers too (SDK-17).

Both grippers declare a WIDTH sensor, and grippers_share_item is false. Each is open at 80 mm around
an item of its own, 76 mm wide. The policy closes both to 73 mm, and the arm then moves by 0.5 rad.
The fingers follow their command within one tick.

Control: the items are 60 mm wide, and the policy closes both grippers to 57 mm.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Arm, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, Joint, JointType, RobotRuntime

POLICY = """
def plan_chunk(entry):
    '''plan_motion for the shoulder, and a stroke of 0.3 s for each gripper.'''
    goal = entry.tensors["goal"]
    chunk = plan_motion(entry, goal)
    positions, velocities = np.array(chunk.positions), np.array(chunk.velocities)
    for row in range(1, len(positions)):
        position, velocity = positions[row - 1, 1:], velocities[row - 1, 1:]
        target_velocity = np.clip(12 * (goal[1:] - position), -0.16, 0.16)
        velocities[row, 1:] = velocity + np.clip(target_velocity - velocity, -0.032, 0.032)
        positions[row, 1:] = position + (velocity + velocities[row, 1:]) * 0.01
    return Chunk(positions, 0.02, velocities)

serve_policy(lambda batch: [plan_chunk(entry) for entry in batch],
             example_tensors={"goal": np.zeros(3)})
"""
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
ITEM_WIDTH = 0.06 if IS_CONTROL else 0.076
GRIP_WIDTH = ITEM_WIDTH - 0.003
RESOLUTION = 0.0005

with Cluster([SHOULDER, *GRIPPERS], POLICY, settings={"permit_duration_s": 30}) as cluster:
    cluster.run_command("robot", "enroll", "main", 0, "--output-directory", cluster.directory)
    sensor = GripSensor(GripSensorType.WIDTH, resolution=RESOLUTION, latency_s=0.02)
    joints = [Joint(SHOULDER[0], JointType.REVOLUTE, *SHOULDER[2:])] + [
        Joint(name, JointType.GRIPPER, *limits, grip_sensor=sensor) for name, _, *limits in GRIPPERS
    ]
    arm = Arm(
        RobotRuntime(joints, cluster.directory / "main-0.toml", cluster.directory / "journal"),
        [0, 0.08, 0.08],
    )
    cluster.arms.append(arm)
    min_positions = [-np.inf, ITEM_WIDTH, ITEM_WIDTH]
    arm.measure = lambda positions, velocities: (np.maximum(positions, min_positions), velocities)
    arm.set_goal(0, 0.08, 0.08)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    for angle in (0, 0.5):
        arm.set_goal(angle, GRIP_WIDTH, GRIP_WIDTH)
        cluster.run_ticks(2)
    refusal = arm.runtime.get_status().refusal
held_count = np.sum(arm.positions[1:] < ITEM_WIDTH - 2 * RESOLUTION)
assert held_count > 0 and arm.positions[0] > 0.4, f"no item moved: commands={arm.positions}"
finish_case(
    held_count == 1,
    f"{held_count} items of {ITEM_WIDTH} m moved: commands={arm.positions.round(4)}, "
    f"pick_state={arm.output.pick_state.name}, refusal={refusal[:70]!r}",
)
