"""With a slow openpi model, the gripper must not close before the arm arrives, also if a velocity
limit slows the arm.

POL-12. The model takes 280 ms of a 1 s horizon. It plans positions towards the item at 1.2 rad/s,
and closes the gripper only in the rows after its arrival. The joint's max_velocity is 0.5 rad/s.
Control input: 2.175 rad/s.
"""

import time

import numpy as np
from arm_harness import IS_CONTROL, Cluster, OpenpiServer, finish_case

GOAL, MODEL_SPEED, ITEM_WIDTH, MAX_DISTANCE = 1.5, 1.2, 0.05, 0.02
JOINTS = [
    ("shoulder", "revolute", -2.9, 2.9, 2.175 if IS_CONTROL else 0.5, 15),
    ("gripper", "gripper", 0.0, 0.08, 0.6, 12),
]
SETTINGS = {"permit_duration_s": 30, "horizon_ms": 1000, "rate_hz": 5, "min_rate_hz": 2}
TABLES = '[[policy.openpi.inputs]]\nkey = "state"\njoints = ["shoulder", "gripper"]\n'


def compute_actions(observation):
    time.sleep(0.28)
    position, rows = float(observation["state"][0]), []
    for _ in range(15):
        has_arrived = abs(position - GOAL) < 0.005
        position += np.clip(GOAL - position, -MODEL_SPEED / 15, MODEL_SPEED / 15)
        rows.append([position, 0 if has_arrived else 0.08])
    return np.array(rows)


def measure_grasp_distance(start_position):
    """Returns the arm's distance from GOAL when the fingers first pass ITEM_WIDTH; infinity if they
    never do."""
    with Cluster(
        JOINTS, openpi=OpenpiServer(compute_actions), openpi_tables=TABLES, settings=SETTINGS
    ) as cluster:
        arm = cluster.add_arm([start_position, 0.08], horizon_s=1.0, rate_hz=5)
        cluster.wait_for_chunks()
        cluster.assign_task()
        cluster.obtain_permit()
        if not cluster.run_ticks(10, lambda: arm.positions[1] < ITEM_WIDTH):
            print(
                f"no grasp: pick_state={arm.output.pick_state},"
                f" refusal={arm.runtime.get_status().refusal!r}"
            )
            return float("inf")
        return round(abs(GOAL - arm.positions[0]), 3)


distances = [measure_grasp_distance(start_position) for start_position in (0, 0.04, 0.08, 0.12)]
finish_case(
    max(distances) <= MAX_DISTANCE,
    f"when the fingers reached the item's width, the arm was {distances} rad "
    f"from the item (limit {MAX_DISTANCE})",
)
