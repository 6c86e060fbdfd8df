"""A handover whose closing is refused must not drop the item (docs/guides/picks.md, CTL-4).

A robot has two grippers and grippers_share_item=True, as the manual advises for a handover. The
left one takes a 40 mm item, and the arm carries it until the default permit of 5 s has expired.
The policy then closes the right gripper, which the runtime refuses, and opens the left one.

Control: permit_duration_s=30.
"""

import numpy as np
from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case

POLICY = """
def compute_chunks(batch):
    time.sleep(0.1)
    return [plan_motion(entry, entry.tensors["goal"]) for entry in batch]

serve_policy(compute_chunks, example_tensors={"goal": np.zeros(3)})
"""
GRIPPERS = [(name, *GRIPPER[1:]) for name in ("left", "right")]
OPEN_WIDTH, ITEM_WIDTH = 0.08, 0.04

min_positions = np.array([-np.inf, ITEM_WIDTH, ITEM_WIDTH])
settings = {"permit_duration_s": 30} if IS_CONTROL else {}
with Cluster([SHOULDER, *GRIPPERS], POLICY, settings=settings) as cluster:
    arm = cluster.add_arm([0, OPEN_WIDTH, OPEN_WIDTH], grippers_share_item=True)
    arm.measure = lambda positions, velocities: (np.maximum(positions, min_positions), velocities)
    arm.set_goal(0, OPEN_WIDTH, OPEN_WIDTH)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    for goal in [(0, 0.03, OPEN_WIDTH), *2 * [(0.5, 0.03, OPEN_WIDTH)], (0.5, 0.03, 0)]:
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
