"""After set_observation has accepted a name, a bad frame stops the arm and does not raise (SDK-13).

The tensor "stereo" is the list [left, right]. The right camera fails, and its driver returns None.

Control input: the whole tensor is None.
"""

import numpy as np
from arm_harness import FOLLOW_GOAL_POLICY, IS_CONTROL, SHOULDER, Cluster, finish_case

IMAGE = np.zeros((32, 32, 3), np.uint8)
with Cluster([SHOULDER], FOLLOW_GOAL_POLICY) as cluster:
    arm = cluster.add_arm([0])
    arm.runtime.set_observation({"goal": np.zeros(1), "stereo": [IMAGE, IMAGE]}, {"stereo": None})
    cluster.wait_for_chunks()
    try:
        arm.runtime.set_observation(
            {"goal": np.zeros(1), "stereo": None if IS_CONTROL else [IMAGE, None]}
        )
    except (TypeError, ValueError) as error:
        finish_case(False, f"set_observation raised {error!r:.100}")
    cluster.run_ticks(1.5)
    refusal = arm.runtime.get_status().refusal
finish_case(
    bool(refusal) and not arm.is_on_chunk(),
    f"source={arm.output.source.name}, refusal={refusal!r:.100}",
)
