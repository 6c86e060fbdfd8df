"""A restart must not open fingers whose holding signal is true (SDK-18, SDK-3).

The gripper declares HOLDING_SIGNAL with resolution=0, or NONE. As docs/guides/picks.md instructs,
its driver passes the drive's current command as the width, which is 0 on a held item. Journal
writes fail from the permit until the restart (RLIMIT_FSIZE), so the journal has the attempt but no
grip.

Control input: the same write failure, with a closing command of 1 mm instead of 0.
"""

import resource

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType
from sdk_support import GRIPPER_POLICY, GripperArm, follow_goal, start_gripper_runtime

CLOSED_WIDTH = 0.001 if IS_CONTROL else 0
FILE_SIZE_LIMITS = resource.getrlimit(resource.RLIMIT_FSIZE)


def measure_state(positions, velocities):
    if sensor_type == GripSensorType.HOLDING_SIGNAL:
        arm.runtime.set_holding_signal(1, bool(arm.is_holding()))
    # The drive stores its command in micrometers.
    return [positions[0], round(positions[1], 6)], [velocities[0], 0]


findings, has_passed = [], True
for sensor_type in (GripSensorType.HOLDING_SIGNAL, GripSensorType.NONE):
    with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
        arm = GripperArm(cluster, GripSensor(sensor_type))
        arm.measure = measure_state
        cluster.wait_for_chunks()
        cluster.assign_task()
        cluster.obtain_permit()
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, FILE_SIZE_LIMITS[1]))
        arm.item_width = 0.04
        follow_goal(cluster, arm, 0, CLOSED_WIDTH, 1.5)
        follow_goal(cluster, arm, 0.5, CLOSED_WIDTH, 1.5)
        assert arm.is_holding(), "the permitted grasp did not reach the item"
        arm.runtime.close()
        resource.setrlimit(resource.RLIMIT_FSIZE, FILE_SIZE_LIMITS)
        arm.history.clear()
        arm.runtime = start_gripper_runtime(cluster, 0, GripSensor(sensor_type))
        follow_goal(cluster, arm, 0.5, CLOSED_WIDTH, 0.5)
        first_width, state = arm.get_commands(1)[0], arm.history[0][1].pick_state
    has_passed &= first_width < 0.002
    findings.append(
        f"{sensor_type.name}: the command on a 40 mm item went from {CLOSED_WIDTH * 1e3:.0f} to"
        f" {first_width * 1e3:.1f} mm in the first tick, with pick_state {state.name}"
    )
finish_case(has_passed, "; ".join(findings))
