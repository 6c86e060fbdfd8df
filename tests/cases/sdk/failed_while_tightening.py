"""report_outcome(FAILED) while the fingers tighten on an item must become `unknown` (SDK-22).

docs/guides/picks.md: during a closing, kFailed becomes kUnknown, unless a sensor shows empty
fingers. The controller reports FAILED when the
command is 8 mm inside a 50 mm item and still closing, once for each kind of sensor. The task must
not be queued again while the command goes on to tighten.

Control input: the fingers are empty and at rest when FAILED is reported.
"""

from arm_harness import GRIPPER, IS_CONTROL, SHOULDER, Cluster, finish_case
from fleetbrain.robot import GripSensor, GripSensorType, PickOutcome
from sdk_support import GRIPPER_POLICY, GripperArm

SENSORS = {
    "default": None,
    "WIDTH": GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.17),
}

findings, has_passed = [], True
with Cluster([SHOULDER, GRIPPER], GRIPPER_POLICY) as cluster:
    for name, sensor in SENSORS.items():
        arm = GripperArm(cluster, sensor)
        cluster.wait_for_chunks()
        cluster.assign_task(arm.number, name)
        cluster.obtain_permit(arm.number)
        arm.runtime.set_accepting_tasks(False)
        arm.item_width = 0 if IS_CONTROL else 0.05
        arm.set_goal(0, 0)
        assert cluster.run_ticks(3, lambda: arm.positions[1] < 0.042), "the fingers did not close"
        if IS_CONTROL:
            cluster.run_ticks(1)
        reported_width = arm.positions[1]
        assert arm.runtime.report_outcome(PickOutcome.FAILED)
        cluster.run_ticks(1.5)
        state = cluster.client.get_task(name).state
        has_passed &= state == "in_doubt" or (
            IS_CONTROL and arm.positions[1] > reported_width - 1e-4
        )
        findings.append(
            f"{name}: FAILED at a command of {reported_width * 1e3:.1f} mm, which went on to "
            f"{arm.positions[1] * 1e3:.1f} mm; is_holding={arm.is_holding()}; task {state}"
        )
finish_case(has_passed, "; ".join(findings))
