"""A handover whose closing is refused must not drop a moved item (docs/guides/picks.md, CTL-4).

A robot has two grippers and grippers_share_item=True. The left one takes a 40 mm item, and the arm
carries it by 0.5 rad. The policy hands it to the right gripper, which spends the permit, and then
back to the left one, whose closing the runtime refuses. The arm rests during both handovers.

Control: the arm moves by 0.1 rad between the handovers.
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
    arm = cluster.add_arm([0, OPEN_WIDTH, OPEN_WIDTH], grippers_share_item=True)
    arm.measure = lambda positions, velocities: (np.maximum(positions, min_positions), velocities)
    arm.set_goal(0, OPEN_WIDTH, OPEN_WIDTH)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    angle = 0.6 if IS_CONTROL else 0.5
    for goal in [
        (0, 0.03, OPEN_WIDTH),
        (0.5, 0.03, OPEN_WIDTH),
        (0.5, 0.03, 0.03),
        (angle, OPEN_WIDTH, 0.03),
        (angle, 0.03, 0.03),
    ]:
        arm.set_goal(*goal)
        cluster.run_ticks(2)
        assert min(arm.positions[1:]) < ITEM_WIDTH, f"no gripper holds the item at goal={goal}"
    refusal = arm.runtime.get_status().refusal
    arm.set_goal(angle, 0.03, OPEN_WIDTH)
    has_dropped = cluster.run_ticks(4, lambda: min(arm.positions[1:]) > ITEM_WIDTH)
finish_case(
    not has_dropped,
    f"the widths are {arm.positions[1:].round(4)} for an item of {ITEM_WIDTH}; "
    f"pick_state={arm.output.pick_state.name}; the earlier refusal is {refusal[:70]!r}",
)
