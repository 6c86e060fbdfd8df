"""The permit must go to the gripper with the longest planned closing (docs/guides/picks.md).

A robot has two grippers with the default rules, both open at 80 mm. The policy does not use the
first one, and plans 74 mm for it throughout. It closes the second one fully on a 40 mm item, in
every chunk from before the permit on.

Control: the two grippers exchange their roles.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case

POLICY = """
serve_policy(lambda batch: [plan_motion(entry, entry.tensors["goal"]) for entry in batch],
             example_tensors={"goal": np.zeros(3)})
"""
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
IDLE_INDEX, WORKING_INDEX = (2, 1) if IS_CONTROL else (1, 2)
IDLE_WIDTH, ITEM_WIDTH = 0.074, 0.04

goal, min_positions = np.zeros(3), np.array([-np.inf, 0, 0])
goal[IDLE_INDEX], min_positions[WORKING_INDEX] = IDLE_WIDTH, ITEM_WIDTH
with Cluster([SHOULDER, *GRIPPERS], POLICY, settings={"permit_duration_s": 30}) as cluster:
    arm = cluster.add_arm([0, 0.08, 0.08])
    arm.measure = lambda positions, velocities: (np.maximum(positions, min_positions), velocities)
    arm.set_goal(*goal)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.run_ticks(1)
    cluster.obtain_permit()
    has_grasped = cluster.run_ticks(8, lambda: arm.positions[WORKING_INDEX] < ITEM_WIDTH)
    refusal = arm.runtime.get_status().refusal
finish_case(
    has_grasped,
    f"commands={arm.positions.round(4)} for goal={goal}, "
    f"pick_state={arm.output.pick_state.name}, refusal={refusal[:70]!r}",
)
