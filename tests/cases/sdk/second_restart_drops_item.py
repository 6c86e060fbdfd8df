"""Each of several identical restarts must keep the grip on a held item (SDK-18, SDK-25).

The gripper declares HOLDING_SIGNAL and a measured width. The controller reports UNKNOWN while it
holds a rigid 40 mm item, and restarts twice. After each start, the driver's first signal arrives
in the third tick. Until then, the rules of an undeclared sensor apply.

Control input: the signal arrives before the first tick.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, PickOutcome
from sdk_support import GRIPPER_POLICY, GripperArm, follow_goal, start_gripper_runtime

SENSOR = GripSensor(GripSensorType.HOLDING_SIGNAL, resolution=0.001, latency_s=0.05)
FIRST_SIGNAL_TICK_INDEX = 0 if IS_CONTROL else 2


def measure_state(positions, velocities):
    if len(arm.history) >= FIRST_SIGNAL_TICK_INDEX:
        arm.runtime.set_holding_signal(1, bool(arm.is_holding()))
    return arm.measure_state(positions, velocities)


first_widths_mm = []
with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    arm.measure = measure_state
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.item_width = 0.04
    follow_goal(cluster, arm, 0, 0.02, 1.5)
    follow_goal(cluster, arm, 0.5, 0.02, 1.5)
    assert arm.is_holding(), "the permitted grasp did not reach the item"
    assert arm.runtime.report_outcome(PickOutcome.UNKNOWN)
    cluster.run_ticks(0.5)
    for _ in range(2):
        arm.runtime.close()
        arm.history.clear()
        arm.runtime = start_gripper_runtime(cluster, 0, SENSOR)
        follow_goal(cluster, arm, 0.5, 0.02, 1.5)
        first_widths_mm.append(round(float(arm.get_commands(1)[0]) * 1e3, 1))
finish_case(
    max(first_widths_mm) < 21 and arm.is_holding(),
    f"a command of 20 mm on a 40 mm item became {first_widths_mm} mm in two restarts, and ended at"
    f" {arm.positions[1] * 1e3:.1f} mm",
)
