"""An upgrade must not silently reverse the gripper of a working configuration (POL-11).

The model answers 1 for open and 0 for closed, and the gripper's table has only `threshold = 0.5`,
which works on release 0.3.0. A brain that refuses the file passes too.
Control: the table also has `scale = 1`, which is the default value.
"""

import numpy as np
from arm_harness import (
    GRIPPER,
    IS_CONTROL,
    SHOULDER,
    Cluster,
    OpenpiServer,
    finish_case,
    wait_until,
)

SCALE = ", scale = 1" if IS_CONTROL else ""
TABLES = f"""
actions = [{{joint = "shoulder"}}, {{joint = "gripper", threshold = 0.5{SCALE}}}]
inputs = [{{key = "state", joints = ["shoulder"]}}]
"""
action = np.array([0.0, 1.0])
server = OpenpiServer(lambda observation: np.tile(action, (15, 1)))
with Cluster(
    [SHOULDER, GRIPPER],
    openpi=server,
    openpi_tables=TABLES,
    must_be_ready=False,
    settings={"permit_duration_s": 30},
) as cluster:
    wait_until(lambda: cluster.process.poll() is not None or cluster.is_ready(), 30)
    if cluster.process.poll() is not None and "threshold" in cluster.log_path.read_text():
        finish_case(True, "the brain refuses the ambiguous threshold")
    arm = cluster.add_arm([0, 0.08])
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    widths_mm = []
    for action[1] in (1, 0):
        cluster.run_ticks(2)
        widths_mm.append(round(arm.positions[1] * 1e3))
finish_case(
    widths_mm[0] > 75 and widths_mm[1] < 5,
    f"actions 1 and 0 gave widths of {widths_mm} mm, expected [80, 0] as on release 0.3.0",
)
