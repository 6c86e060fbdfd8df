"""Robots with tighter limits than their pool's, and the speed scale."""

import numpy as np
import pytest
from arm_driver import (
    list_picked_tasks, run_until, run_until_cloud_control, start_runtime, submit_task)
from fleetbrain.robot import Joint, TickOutput
from local_cluster import LocalCluster
from toy_arm import JOINTS, ToyArm

MAX_VELOCITIES = np.array([joint.max_velocity for joint in JOINTS])


def get_speed_ratio(output: TickOutput) -> float:
    return float(np.max(np.abs(output.velocities) / MAX_VELOCITIES))


def run_pick(cluster: LocalCluster, arm: ToyArm, moving_scale: float) -> list[TickOutput]:
    """Sets `moving_scale` once the arm moves, and returns the ticks of one pick."""
    outputs = []

    def record_tick(output: TickOutput) -> bool:
        outputs.append(output)
        if get_speed_ratio(output) > 0.1:
            arm.runtime.set_speed_scale(moving_scale)
        return arm.runtime.get_status().counters.saved_outcome_count > 0

    run_until_cloud_control(arm)
    submit_task(cluster, "t1")
    run_until(arm, record_tick)
    assert list_picked_tasks(cluster) == ["t1"]
    return outputs


def test_slower_arm_stays_on_its_plan(cluster: LocalCluster) -> None:
    joints = [Joint(joint.name, joint.type, joint.min_position, joint.max_position,
                    joint.max_velocity * 0.4, joint.max_acceleration * 0.16) for joint in JOINTS]
    with start_runtime(cluster, joints) as runtime:
        outputs = run_pick(cluster, ToyArm(runtime), moving_scale=1)
    # The policy uses 0.8 of the limits. Only the limiter would drive the arm at 0.4.
    assert 0.2 < np.quantile(list(map(get_speed_ratio, outputs)), 0.9) < 0.33


def test_speed_scale_slows_a_moving_arm_on_its_plan(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        for scale in (0, 1.5, float("nan")):
            with pytest.raises(ValueError, match="expected 0.05 to 1"):
                runtime.set_speed_scale(scale)
        outputs = run_pick(cluster, ToyArm(runtime), moving_scale=0.3)
    assert 0.1 < np.quantile(list(map(get_speed_ratio, outputs[len(outputs) // 2:])), 0.9) <= 0.3


def test_plan_outside_a_tighter_range_is_refused(cluster: LocalCluster) -> None:
    joints = [Joint(joint.name, joint.type, -0.01, 0.01, joint.max_velocity, joint.max_acceleration)
              for joint in JOINTS[:3]] + JOINTS[3:]
    with start_runtime(cluster, joints) as runtime:
        arm = ToyArm(runtime)
        run_until_cloud_control(arm)
        submit_task(cluster, "t1")
        run_until(arm, lambda _: "outside the robot's range" in runtime.get_status().refusal)
