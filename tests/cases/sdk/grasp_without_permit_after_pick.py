"""Fingers with a WIDTH sensor must not close on a new item without a permit (SDK-17, P3, TASK-8).

After a plain pick the policy leaves the fingers at 60 mm. On the approach of the next task, which
has no permit, a 64 mm item spreads them by 4 mm. The task is cancelled, and the policy plans a
grasp and a lift. The gripper's command must stay at 60 mm.

Control input: the same approach without the earlier pick.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, PickOutcome
from sdk_support import GRIPPER_POLICY, GripperArm, follow_goal

with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    arm = GripperArm(cluster, GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.02))
    arm.positions[1] = 0.06
    arm.set_goal(0, 0.06)
    cluster.wait_for_chunks()
    if not IS_CONTROL:
        cluster.assign_task(task_id="first")
        cluster.obtain_permit()
        arm.item_width = 0.04
        follow_goal(cluster, arm, 0, 0, 1)
        follow_goal(cluster, arm, 0.5, 0, 1)
        assert arm.is_holding(), "the permitted grasp did not reach the item"
        follow_goal(cluster, arm, 0.5, 0.06, 1)
        arm.item_width = 0
        assert arm.runtime.report_outcome(PickOutcome.PICKED)
        follow_goal(cluster, arm, 0, arm.positions[1], 2)
    cluster.assign_task(task_id="second")
    arm.history.clear()
    open_width = arm.positions[1]
    arm.item_width = open_width + 0.004
    cluster.run_ticks(0.5)
    assert cluster.client.cancel_task("second").state == "cancelled"
    follow_goal(cluster, arm, 0, 0, 1.5)
    follow_goal(cluster, arm, 0.5, 0, 1.5)
    states = sorted({output.pick_state.name for _, output in arm.history})
    min_width = arm.get_commands(1).min()
    refusal = arm.runtime.get_status().refusal
finish_case(
    min_width > open_width - 0.002,
    f"in the states {states}, after the cancellation, the command went from {open_width * 1e3:.1f} "
    f"to {min_width * 1e3:.1f} mm on a {arm.item_width * 1e3:.1f} mm item, "
    f"and the arm moved by {arm.positions[0]:.2f} rad; refusal={refusal!r}",
)
