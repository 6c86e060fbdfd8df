"""A joint with max_jerk must stay within max_velocity when the loop skips ticks (SDK-3, SDK-7).

The policy moves a joint back and forth at its velocity and acceleration limits. One tick in ten
takes 16 ms, so that the next call covers 3 or 4 periods. No commanded velocity may exceed the limit
by 0.1%.

Control input: no tick is delayed, and tick_time_s hides any delay by the host.
"""

import random
import time

import numpy as np
from arm_harness import IS_CONTROL, Cluster, finish_case
from fleetbrain.robot import Joint, JointType, RobotRuntime, TickTimer

JOINT = ("waist", "revolute", -2.9, 2.9, 1.0, 15.0)
POLICY = """
def plan_sweep(entry):
    positions, velocities = [float(entry.committed_positions[-1,
        0])], [float(entry.committed_velocities[-1, 0])]
    for _ in range(36):
        velocities.append(velocities[-1] + np.clip(entry.tensors["goal"][0] - velocities[-1], -0.3,
            0.3))
        positions.append(positions[-1] + (velocities[-2] + velocities[-1]) * 0.01)
    return Chunk(np.array(positions)[:, None], 0.02, np.array(velocities)[:, None])

serve_policy(lambda batch: [plan_sweep(entry) for entry in batch],
    example_tensors={"goal": np.zeros(1)})
"""

with Cluster([JOINT], POLICY) as cluster:
    cluster.start_runtime().close()
    with RobotRuntime(
        [Joint(JOINT[0], JointType.REVOLUTE, *JOINT[2:], max_jerk=500)],
        cluster.directory / "main-0.toml",
        cluster.directory / "journal-0",
    ) as runtime:
        positions, velocities, speeds, goal_velocity, timer = [0], [0], [], 1.0, TickTimer(0.005)
        for index in range(4000):
            timer.wait_for_next_tick()
            goal_velocity = -np.sign(positions[0]) if abs(positions[0]) > 0.05 else goal_velocity
            runtime.set_observation({"goal": np.array([goal_velocity])})
            output = runtime.compute_command(
                positions, velocities, index * 0.005 if IS_CONTROL else None
            )
            positions, velocities = output.positions, output.velocities
            speeds.append(abs(velocities[0]))
            if not IS_CONTROL and random.random() < 0.1:
                time.sleep(0.016)
assert max(speeds) > 0.99, "the joint did not reach its velocity limit"
finish_case(
    max(speeds) <= 1.001,
    f"the highest commanded velocity was {max(speeds):.3f} rad/s (limit 1); "
    f"{sum(speed > 1.001 for speed in speeds)} of {len(speeds)} commands exceeded the limit",
)
