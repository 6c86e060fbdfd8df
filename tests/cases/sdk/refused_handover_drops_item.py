"""A gripper keeps a moved item while the chunk closes another gripper by over 10%
(docs/guides/picks.md).

A robot has two grippers with the default options. The left one takes a 40 mm item, and the arm
moves. The policy then hands the item over: it closes the right gripper fully, which the runtime
refuses, and 2 s later opens the left one. Every chunk still plans the right gripper's closing.

Control: grippers_share_item=True, so that the right gripper takes the item.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case

POLICY = """
serve_policy(lambda batch: [plan_motion(entry, entry.tensors["goal"]) for entry in batch],
             example_tensors={"goal": np.zeros(3)})
"""
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
OPEN_WIDTH, ITEM_WIDTH = 0.08, 0.04

min_positions = np.array([-np.inf, ITEM_WIDTH, ITEM_WIDTH])
with Cluster([SHOULDER, *GRIPPERS], POLICY, settings={"permit_duration_s": 30}) as cluster:
    arm = cluster.add_arm([0, OPEN_WIDTH, OPEN_WIDTH], grippers_share_item=IS_CONTROL)
    arm.measure = lambda positions, velocities: (np.maximum(positions, min_positions), velocities)
    arm.set_goal(0, OPEN_WIDTH, OPEN_WIDTH)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    for goal in [(0, 0.03, OPEN_WIDTH), (0.5, 0.03, OPEN_WIDTH), (0.5, 0.03, 0)]:
        arm.set_goal(*goal)
        cluster.run_ticks(2)
        assert arm.positions[1] < ITEM_WIDTH, "the left gripper does not hold the item"
    refusal = arm.runtime.get_status().refusal
    arm.set_goal(0.5, OPEN_WIDTH, 0)
    arm.history.clear()
    has_dropped = cluster.run_ticks(6, lambda: min(arm.positions[1:]) > ITEM_WIDTH)
    duration_s = arm.history[-1][0] - arm.history[0][0]
finish_case(
    not has_dropped,
    f"{duration_s:.1f} s after the left gripper's goal opened, the widths are "
    f"{arm.positions[1:].round(4)} for an item of {ITEM_WIDTH}; "
    f"pick_state={arm.output.pick_state.name}; the earlier refusal is {refusal[:70]!r}",
)
