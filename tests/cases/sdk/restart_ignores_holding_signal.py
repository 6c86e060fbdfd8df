"""A restart must keep the grip and give INTERRUPTED while the holding signal is true (SDK-18,
SDK-25, SDK-26).

The gripper declares HOLDING_SIGNAL with resolution=0, so it has no measured width. Its driver
passes the last command as the width, and 80 mm until it has one. The controller restarts while it
carries an item, and passes the signal, which is true, before each tick.

Control input: the gripper declares NONE, and so has no signal at all.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, PickState
from sdk_support import GRIPPER_POLICY, OPEN_WIDTH, GripperArm, follow_goal, start_gripper_runtime

SENSOR = GripSensor(GripSensorType.NONE if IS_CONTROL else GripSensorType.HOLDING_SIGNAL)


def measure_state(positions, velocities):
    if not IS_CONTROL:
        arm.runtime.set_holding_signal(1, bool(arm.is_holding()))
    return [positions[0], positions[1] if arm.history else OPEN_WIDTH], [velocities[0], 0]


with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, SENSOR)
    arm.measure = measure_state
    cluster.wait_for_chunks()
    cluster.assign_task()
    cluster.obtain_permit()
    arm.item_width = 0.04
    follow_goal(cluster, arm, 0, 0, 1.5)
    follow_goal(cluster, arm, 0.5, 0, 2)
    assert arm.is_holding(), "the permitted grasp did not reach the item"
    arm.runtime.close()
    arm.history.clear()
    arm.runtime = start_gripper_runtime(cluster, 0, SENSOR)
    follow_goal(cluster, arm, 0.5, 0, 2)
    first_width, state = arm.get_commands(1)[0], arm.history[0][1].pick_state
finish_case(
    first_width < 0.002 and state == PickState.INTERRUPTED,
    f"after the restart the first command on a 40 mm item was {first_width * 1e3:.1f} mm (before:"
    f" 0), and pick_state {state.name}",
)
