"""Arrays into and out of fleetbrain.robot. CI also runs this file under NumPy 2."""

import numpy as np

from arm_driver import start_runtime
from fleetbrain.robot import Joint, JointType

JOINTS = [Joint(f"joint_{index}", JointType.REVOLUTE, -3, 3, 2, 10) for index in range(4)]
POSITIONS = [0.125, -0.25, -2.25, 1.875]


def test_each_joint_gets_its_own_command_for_every_input_layout(cluster):
    fallback_inputs = []

    def hold_positions(positions, velocities):
        fallback_inputs.append(positions.tolist())
        return positions, velocities

    with start_runtime(cluster, JOINTS, fallback=hold_positions) as runtime:
        for positions in [POSITIONS, np.array(POSITIONS), np.array(POSITIONS, np.float32),
                          np.array(POSITIONS, ">f8"), np.repeat(POSITIONS, 2)[::2],
                          np.array(POSITIONS[::-1])[::-1]]:
            output = runtime.compute_command(positions, [0, 0, 0, 0])
            assert output.positions.tolist() == POSITIONS
            assert output.positions.strides == output.velocities.strides == (8,)
            assert fallback_inputs[-1] == POSITIONS
