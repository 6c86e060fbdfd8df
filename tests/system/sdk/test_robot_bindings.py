"""fleetbrain.robot and the threaded runtime below it."""

import ast
import signal
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import fleetbrain.robot
from arm_driver import (
    enroll_robot, list_picked_tasks, run_until, run_until_cloud_control, run_until_saved,
    start_runtime, submit_task)
from fleetbrain.robot import (
    CommandSource, GripSensor, GripSensorType, Joint, JointType, PickState, RobotRuntime,
    SessionState)
from local_cluster import LocalCluster, wait_until
from toy_arm import JOINTS, ToyArm


def test_arm_picks_through_a_scene_change_and_the_death_of_its_owner(cluster: LocalCluster) -> None:
    submit_task(cluster, "t1", {"item": [0.9, -0.3, 0.7]})
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        output = run_until(arm, lambda _: arm.is_holding)
        assert output.task is not None and output.task.id == "t1"
        runtime.notify_scene_change()
        assert arm.run_tick().sequence != output.sequence
        cluster.stop_brain(runtime.get_status().owner_id)
        run_until(arm, lambda tick: tick.epoch > output.epoch)
        run_until_saved(arm, 1)
    assert list_picked_tasks(cluster) == ["t1"]


def test_outcome_is_reported_from_the_journal_after_a_restart(cluster: LocalCluster) -> None:
    submit_task(cluster, "t1")
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda _: arm.is_holding)
        # The owner keeps serving chunks, but the ledger has no quorum.
        for brain_id in set(cluster.processes) - {runtime.get_status().owner_id}:
            cluster.stop_brain(brain_id)
        run_until(arm, lambda output: output.pick_state == PickState.IDLE)
        assert runtime.get_status().counters.saved_outcome_count == 0
    cluster.start_brains()
    with start_runtime(cluster) as runtime:
        run_until_saved(ToyArm(runtime), 1)
    assert list_picked_tasks(cluster) == ["t1"]


def test_unused_permit_is_returned_at_shutdown(cluster: LocalCluster) -> None:
    submit_task(cluster, "t1")
    with start_runtime(cluster) as runtime:
        run_until(ToyArm(runtime), lambda output: output.pick_state == PickState.PERMITTED)
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda _: arm.is_holding)
        run_until(arm, lambda output: output.pick_state == PickState.IDLE)
        assert wait_until(lambda: list_picked_tasks(cluster)) == ["t1"]


def test_holding_signal_uses_the_permit(cluster: LocalCluster) -> None:
    sensor = GripSensor(GripSensorType.HOLDING_SIGNAL, latency_s=0.05)
    gripper = Joint("gripper", JointType.GRIPPER, 0, 0.1, 0.6, 12, grip_sensor=sensor)
    assert gripper.grip_sensor.latency_s == pytest.approx(0.05)
    submit_task(cluster, "t1")
    with RobotRuntime([*JOINTS[:-1], gripper], *enroll_robot(cluster)) as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda output: output.pick_state == PickState.PERMITTED)
        with pytest.raises(ValueError, match="joint_index=0"):
            runtime.set_holding_signal(0, True)
        runtime.set_holding_signal(len(JOINTS) - 1, True)
        assert arm.run_tick().pick_state == PickState.GRASPING


def test_arm_resumes_after_every_brain_was_silent(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        run_until_cloud_control(arm)
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
        run_until(arm, lambda output: output.source == CommandSource.FALLBACK and
                  runtime.get_status().state == SessionState.NO_REPLY)
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)
        run_until_cloud_control(arm)
        assert runtime.get_status().boot_count == 1


def test_other_joints_than_the_policys_cause_no_motion(cluster: LocalCluster) -> None:
    submit_task(cluster, "t1")
    for joints, expected_text in [
        ([JOINTS[1], JOINTS[0], *JOINTS[2:]], "at index 0 the robot has name=base_y type="),
        ([Joint("base_x", JointType.REVOLUTE, -5, 5, 1.5, 8), *JOINTS[1:]], "x type=revolute"),
        ([Joint("base_x", JointType.PRISMATIC, -5, 5, 1.4, 8), *JOINTS[1:]],
         "max_velocity=1.4 max_acceleration=8, and the policy has name=base_x type=prismatic "
         "min_position=-5 max_position=5 max_velocity=1.5 "),
    ]:
        with start_runtime(cluster, joints) as runtime:
            arm = ToyArm(runtime)
            start_positions = arm.positions
            run_until(arm, lambda _: "REASON_JOINT_MISMATCH" in runtime.get_status().refusal)
            assert expected_text in runtime.get_status().refusal
            assert runtime.get_status().counters.accepted_chunk_count == 0
            assert np.array_equal(arm.positions, start_positions)


def test_refusal_names_the_joint_counts(cluster: LocalCluster) -> None:
    with start_runtime(cluster, JOINTS[:2]) as runtime:
        def is_refused() -> bool:
            runtime.compute_command(np.zeros(2), np.zeros(2))
            return "REASON_JOINT_MISMATCH" in runtime.get_status().refusal

        wait_until(is_refused)
        assert ("the robot has 2 joints, and policy.joints 6; at index 2 the robot has no joint, "
                f"and the policy has name={JOINTS[2].name} ") in runtime.get_status().refusal


def test_custom_fallback_drives_any_number_of_joints(cluster: LocalCluster) -> None:
    joints = [Joint(f"joint_{index}", JointType.REVOLUTE, -1, 1, 1, 10) for index in range(40)]
    goal = np.linspace(-0.1, 0.1, len(joints))
    zeros = np.zeros(len(joints))
    with start_runtime(cluster, joints, fallback=lambda *_: (goal, zeros)) as runtime:
        output = runtime.compute_command(zeros, zeros)
        assert 0 < output.positions[-1] < 0.001

        def has_reached_goal() -> bool:
            nonlocal output
            output = runtime.compute_command(output.positions, output.velocities)
            return np.allclose(output.positions, goal)

        wait_until(has_reached_goal)


def test_a_torn_or_corrupt_journal_is_accepted(cluster: LocalCluster) -> None:
    credentials_path, journal_path = enroll_robot(cluster)
    for content in [b"FBO", b"FBOJ\1", bytes(40), b"XBOJ\1\0" + b"x" * 40]:
        Path(journal_path).write_bytes(content)
        RobotRuntime(JOINTS, credentials_path, journal_path).close()


def test_bad_arguments_name_their_cause(cluster: LocalCluster, tmp_path: Path) -> None:
    credentials_path, journal_path = enroll_robot(cluster)
    cases: list[tuple[dict[str, Any], str]] = [
        ({"joints": JOINTS * 2}, 'joint name "base_x" is empty or not unique'),
        ({"joints": [Joint("a", JointType.REVOLUTE, 0, 1, np.nan, 1)]}, "max_velocity=nan"),
        ({"rate_hz": 0}, "rate_hz=0"),
        ({"horizon_s": -1}, "horizon_s=-1"),
        ({"credentials_path": tmp_path / "absent"}, "credentials_path: cannot open"),
        ({"credentials_path": cluster.config_path}, "line 3: format_version: unknown key"),
        ({"journal_path": tmp_path / "absent/journal"}, "journal_path: cannot create"),
        ({"journal_path": credentials_path}, "journal_path: .* is a text file, not a journal"),
        ({"tick_period_s": 5}, "expected more than tick_period=5000"),
        ({}, "in use by another runtime"),
    ]
    with start_runtime(cluster) as runtime:
        for options, expected_message in cases:
            with pytest.raises(ValueError, match=expected_message):
                RobotRuntime(**{"joints": JOINTS, "credentials_path": credentials_path,
                                "journal_path": journal_path, **options})
        with pytest.raises(ValueError, match=r"velocities has shape \(5,\), expected \(6,\)"):
            runtime.compute_command([0] * 6, [0] * 5)
        with pytest.raises(TypeError, match='"camera" has dtype <c16'):
            runtime.set_observation({"camera": np.zeros(1, complex)})
        with pytest.raises(ValueError, match="1048577 bytes"):
            runtime.set_observation({"camera": bytes(2**20 + 1)})
    with pytest.raises(RuntimeError, match="closed"):
        runtime.request_permit()


def test_stub_declares_exactly_the_modules_names() -> None:
    def select_public(names: Any) -> set[str]:
        return {name for name in names if not name.startswith("_")} - {"name", "value"}

    stub = ast.parse(Path(fleetbrain.robot.__file__).with_name("robot.pyi").read_text())
    declared = {
        node.name: select_public(
            ast.unparse(member.target) if isinstance(member, ast.AnnAssign) else
            getattr(member, "name", "_") for member in node.body)
        for node in stub.body if isinstance(node, ast.ClassDef) and node.name != "_Enumeration"}
    assert declared == {name: select_public(dir(getattr(fleetbrain.robot, name)))
                        for name in select_public(dir(fleetbrain.robot))}
