"""A restart must keep a grip although the width sensor had a dropout before it (SDK-18, SDK-25).

The gripper declares WIDTH, and carries a rigid 40 mm item after its permit has expired. The driver
passes a width of 0 for 300 ms, and then 40 mm again. The controller restarts 1 s later.

Control input: no dropout.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import GRIPPER_POLICY, GripperArm, follow_goal, start_gripper_runtime

SENSOR = GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.02)

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.item_width = 0.04
    follow_goal(cluster, arm, 0, 0, 1.5)
    follow_goal(cluster, arm, 0.5, 0, 4)
    arm.item_width = 0.04 if IS_CONTROL else 0
    cluster.run_ticks(0.3)
    arm.item_width = 0.04
    cluster.run_ticks(1)
    assert arm.positions[1] < 0.002, "the command did not stay closed"
    arm.runtime.close()
    arm.history.clear()
    arm.runtime = start_gripper_runtime(cluster, 0, SENSOR)
    follow_goal(cluster, arm, 0.5, 0, 1)
    widths = arm.get_commands(1)
finish_case(
    widths.max() < 0.002,
    f"the restart changed the command on a 40 mm item from 0 to {widths[0] * 1e3:.1f} mm; 1 s later"
    f" it was {widths[-1] * 1e3:.1f} mm",
)
