"""What a runtime records on a running cluster, and what a full disk does to it."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from arm_driver import (
    enroll_robot, list_picked_tasks, run_until, run_until_cloud_control, run_until_saved,
    start_runtime, submit_task)
from fleetbrain.recording import read_messages, read_metadata
from fleetbrain.robot import (
    GripSensor, GripSensorType, Joint, JointType, PickOutcome, PickState, RecordingOptions,
    RobotRuntime, StopCause)
from local_cluster import LocalCluster
from toy_arm import JOINTS, ToyArm


def run_until_written(arm: ToyArm, file_count: int) -> Path:
    run_until(arm, lambda _: arm.runtime.get_status().recording.written_file_count >= file_count)
    return arm.runtime.get_status().recording.newest_path


def read_bodies(path: Path, topic: str) -> list[Any]:
    return [message.body for message in read_messages(path, [topic])]


def list_field_names(message: Any) -> Iterator[str]:
    for field, value in message.ListFields():
        yield field.name
        if hasattr(value, "ListFields"):
            yield from list_field_names(value)


def test_whole_pick_has_every_tick_and_no_secret(cluster: LocalCluster, tmp_path: Path) -> None:
    submit_task(cluster, "t1")
    outputs = []
    with start_runtime(cluster, recording=RecordingOptions(
            tmp_path / "new/directory", duration_s=0.1, records_picks=True)) as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda tick: outputs.append(tick) or
                  runtime.get_status().counters.saved_outcome_count)
        path = run_until_written(arm, 1)
    assert list(path.parent.iterdir()) == [path]
    assert read_metadata(path).items() >= {
        "trigger": "pick", "task_id": "t1", "outcome": "picked"}.items()
    [pattern] = re.findall(r"recording.pattern +(\S+)",
                           cluster.run_command("task", "trace", "north", "t1").stdout)
    assert path.match(pattern)
    ticks = [tick for tick in read_bodies(path, "/ticks") if tick.pick_state]
    assert [(list(tick.command_positions), tick.sequence, tick.pick_state) for tick in ticks] == [
        (list(tick.positions), tick.sequence, int(tick.pick_state))
        for tick in outputs if tick.task]
    assert ticks[-1].measured_positions == ticks[-2].command_positions
    for topic in ("/requests", "/chunks"):
        assert {tick.sequence for tick in ticks} - {0} <= {
            body.sequence for body in read_bodies(path, topic)}

    field_names = {name for message in read_messages(path)
                   for name in list_field_names(message.body)}
    assert "grant" in field_names and "mac" not in field_names
    [key] = re.findall(r'key = "(\w{64})"', enroll_robot(cluster)[0].read_text())
    assert bytes.fromhex(key) not in path.read_bytes() and key.encode() not in path.read_bytes()


def test_each_trigger_writes_a_file(cluster: LocalCluster, tmp_path: Path) -> None:
    with start_runtime(cluster, recording=RecordingOptions(tmp_path)) as runtime:
        arm = ToyArm(runtime)
        run_until_cloud_control(arm)
        assert runtime.save_recording()
        assert read_metadata(run_until_written(arm, 1))["trigger"] == "call"

        def displace_arm(tick: Any) -> bool:
            arm.positions = tick.positions.copy()
            arm.positions[0] = 0.4
            return tick.stop_cause == StopCause.FOLLOWING_ERROR

        run_until(arm, displace_arm)
        path = run_until_written(arm, 2)
        assert read_metadata(path)["trigger"] == "following_error"
        assert any(tick.stop_cause == tick.STOP_CAUSE_FOLLOWING_ERROR
                   for tick in read_bodies(path, "/ticks"))

        submit_task(cluster, "t1")
        run_until(arm, lambda tick: tick.task)
        assert runtime.report_outcome(PickOutcome.FAILED, reason="no_item")
        path = run_until_written(arm, 3)
        assert read_metadata(path).items() >= {
            "trigger": "failed_pick", "task_id": "t1", "outcome": "failed"}.items()
        event = read_bodies(path, "/picks")[1]
        assert (event.event, event.task_id, event.reason) == (event.EVENT_FAILED, b"t1", b"no_item")

        submit_task(cluster, "t2")
        run_until(arm, lambda tick: tick.pick_state == PickState.GRASPING)
    [path] = tmp_path.glob("*-doubtful_pick.mcap")
    assert read_bodies(path, "/picks")[-1].reason == b"shutdown"


def test_failure_while_closing_is_a_doubtful_pick(cluster: LocalCluster, tmp_path: Path) -> None:
    submit_task(cluster, "t1")
    gripper = Joint("gripper", JointType.GRIPPER, 0, 0.1, 0.6, 12,
                    grip_sensor=GripSensor(GripSensorType.HOLDING_SIGNAL))
    with start_runtime(cluster, [*JOINTS[:-1], gripper],
                       recording=RecordingOptions(tmp_path)) as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda tick: tick.pick_state == PickState.GRASPING)
        runtime.set_holding_signal(len(JOINTS) - 1, True)
        run_until(arm, lambda tick: tick.velocities[-1] < 0)
        assert runtime.report_outcome(PickOutcome.FAILED)
    assert [read_metadata(path)["trigger"] for path in tmp_path.iterdir()] == ["doubtful_pick"]


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    """A file system of 8 MiB, which a process mounts in a namespace of its own."""
    script = 'mount -t tmpfs -o size=8m tmpfs "$0" && cd "$0" && echo mounted && exec cat'
    with subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", script, tmp_path],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            pytest.skip("this host allows no mount namespace")
        yield Path(f"/proc/{process.pid}/cwd")


def test_recordings_leave_space_for_the_journal(cluster: LocalCluster, small_disk: Path) -> None:
    (small_disk / "other_data").write_bytes(bytes(7 << 20))
    submit_task(cluster, "t1")
    options = RecordingOptions(small_disk, records_picks=True, min_free_bytes=1_000_000)
    with RobotRuntime(JOINTS, enroll_robot(cluster)[0], small_disk / "journal",
                      recording=options) as runtime:
        arm = ToyArm(runtime)
        run_until_saved(arm, 1)
        run_until(arm, lambda _: runtime.get_status().recording.failed_file_count)
        status = runtime.get_status()
    assert "min_free_bytes=1000000" in status.recording.error and not status.has_journal_failed
    assert not list(small_disk.glob("*.mcap*")) and list_picked_tasks(cluster) == ["t1"]


def test_full_disk_stops_only_the_recording(cluster: LocalCluster, small_disk: Path) -> None:
    with pytest.raises(OSError, match="No space left"):
        (small_disk / "other_data").write_bytes(bytes(9 << 20))
    submit_task(cluster, "t1")
    with start_runtime(cluster, recording=RecordingOptions(
            small_disk, records_picks=True, min_free_bytes=0)) as runtime:
        arm = ToyArm(runtime)
        run_until_saved(arm, 1)
        run_until(arm, lambda _: runtime.get_status().recording.failed_file_count)
        status = runtime.get_status().recording
        assert "has 0 free bytes" in status.error and status.newest_path is None

        (small_disk / "other_data").unlink()
        submit_task(cluster, "t2")
        run_until_saved(arm, 2)
        assert read_metadata(run_until_written(arm, 1))["task_id"] == "t2"
        assert runtime.get_status().recording.error == ""
    assert list_picked_tasks(cluster) == ["t1", "t2"]


def test_recording_is_off_by_default_and_its_options_are_checked(cluster: LocalCluster) -> None:
    with start_runtime(cluster) as runtime:
        assert not runtime.save_recording()
    for name in ("max_buffer_bytes", "max_directory_bytes"):
        with pytest.raises(ValueError, match=f"recording.{name}=5, expected at least"):
            start_runtime(cluster, recording=RecordingOptions(cluster.directory, **{name: 5}))
    with pytest.raises(ValueError, match="needs recording.directory"):
        start_runtime(cluster, recording=RecordingOptions("", records_picks=True))
