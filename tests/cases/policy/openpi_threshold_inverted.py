"""An action above `threshold` must close the gripper, as docs/guides/policies.md says (POL-11).

The gripper's table has only `threshold = 0.5`. The model answers 0 ("else fully open") during the
approach, and then 1 ("fully closed above it"). A refusal that names the missing key passes too.

Control: the table also has the example's scale = -12.5 and offset = 1.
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

SCALE = ", scale = -12.5, offset = 1" if IS_CONTROL else ""
TABLES = f"""
actions = [{{joint = "shoulder"}}, {{joint = "gripper", threshold = 0.5{SCALE}}}]
inputs = [{{key = "state", joints = ["shoulder"]}}]
"""
action = np.zeros(2)
server = OpenpiServer(lambda observation: np.tile(action, (15, 1)))
with Cluster(
    [SHOULDER, GRIPPER],
    openpi=server,
    openpi_tables=TABLES,
    must_be_ready=False,
    settings={"permit_duration_s": 30},
) as cluster:
    wait_until(lambda: cluster.process.poll() is not None or cluster.is_ready(), 30)
    if cluster.process.poll() is not None:
        is_refused = "add action_scale = -1 to close" in cluster.log_path.read_text()
        finish_case(is_refused and not IS_CONTROL, f"the brain has ended; is_refused={is_refused}")
    arm = cluster.add_arm([0, 0.08])
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    widths_mm = []
    for action[1] in (0, 1):
        cluster.run_ticks(3)
        widths_mm.append(round(arm.positions[1] * 1e3))
finish_case(
    widths_mm[0] > 75 and widths_mm[1] < 5,
    f"actions 0 and 1 gave widths of {widths_mm} mm, expected [80, 0]",
)
