"""The activity that the Python runtime reports."""

from arm_driver import run_until, start_runtime, submit_task
from fleetbrain.robot import Activity, ActivityMode
from local_cluster import LocalCluster
from toy_arm import ToyArm


def test_activity_follows_the_task_unless_it_is_forced(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        assert runtime.get_status().activity == Activity.IDLE
        runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
        run_until(arm, lambda _: runtime.get_status().activity == Activity.ACTIVE)
        runtime.set_activity_mode(ActivityMode.AUTOMATIC)
        run_until(arm, lambda _: runtime.get_status().activity == Activity.IDLE)
        submit_task(cluster, "t1")
        run_until(arm, lambda _: arm.is_holding)
        assert runtime.get_status().activity == Activity.ACTIVE
        runtime.set_activity_mode(ActivityMode.FORCE_IDLE)
        run_until(arm, lambda _: runtime.get_status().activity == Activity.IDLE)
        assert arm.is_holding
