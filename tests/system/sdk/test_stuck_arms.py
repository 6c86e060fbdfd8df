"""The examples of docs/guides/stuck_arms.md, on a toy arm."""

import math
import shlex
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from arm_driver import start_runtime
from browser import open_site, read_json, wait_for_text
from fleetbrain.client import ApiError, Client, Observation, Takeover
from fleetbrain.recording.episodes import Episode
from fleetbrain.robot import PickState, RecordingOptions, SessionState
from local_cluster import LocalCluster, read_example, wait_until
from toy_arm import BIN_POSITION, ToyArm, compute_tool_position


class StuckArm(ToyArm):
    """Requests no permit while `is_stuck`, unless a chunk's output asks for one."""

    is_stuck = False

    def advance_pick(self, state: PickState, was_closed: bool) -> None:
        if not (self.is_stuck and state == PickState.ASSIGNED and not self.outputs):
            super().advance_pick(state, was_closed)


@contextmanager
def run_arm(cluster: LocalCluster, **options: Any) -> Iterator[StuckArm]:
    stop_event = threading.Event()

    def run_ticks() -> None:
        while not stop_event.is_set():
            arm.run_tick()

    with start_runtime(cluster, **options) as runtime:
        arm = StuckArm(runtime)
        thread = threading.Thread(target=run_ticks)
        thread.start()
        try:
            yield arm
        finally:
            stop_event.set()
            thread.join()


def create_client(cluster: LocalCluster) -> Client:
    return Client([cluster.get_api_url(brain_id) for brain_id in range(3)], cluster.token, "north")


def test_stuck_arm_is_reported_and_paused(browser: Any, cluster: LocalCluster) -> None:
    list_command, pause_command, resume_command = (
        shlex.split(line)[1:] for line in read_example("stuck_arms.md", "sh", 1).splitlines())
    with run_arm(cluster) as arm:
        for index in range(10):
            cluster.run_command("task", "submit", "north", index)
        wait_until(lambda: read_json(cluster, "status")["tasks"]["picked"] == 10, timeout_s=200)
        arm.is_stuck = True
        cluster.run_command("task", "submit", "north", "jammed")
        open_site(browser, cluster)
        wait_for_text(browser, "#notices", "1 arm in need of help")
        assert "jammed" in cluster.run_command(*list_command).stdout
        events = read_json(cluster, "events")["events"]
        assert [(event["type"], event["task_id"], event["robot"]) for event in events
                if event["type"] not in ("picked", "attempt_failed")] == [("stuck", "jammed", 0)]

        assert "still works on jammed" in cluster.run_command(*pause_command).stdout
        cluster.run_command("task", "submit", "north", "next", "--robot", 0)
        wait_for_text(browser, "#robots", "0 stuck, paused")
        arm.is_stuck = False
        wait_until(lambda: read_json(cluster, "tasks/jammed")["state"] == "picked")
        wait_for_text(browser, "#notices", "needs arm 0 (robot paused)")
        cluster.run_command(*resume_command)
        wait_until(lambda: read_json(cluster, "tasks/next")["state"] == "picked")
    assert [(entry["action"], entry["reason"]) for entry in read_json(cluster, "audit")["entries"]
            if entry["action"] in ("robot.pause", "robot.resume")] == [
        ("robot.pause", "loose cable"), ("robot.resume", None)]


def move_until(takeover: Takeover, positions: dict[str, float], **options: Any) -> Observation:
    def find_arrival() -> Observation | None:
        observation = takeover.move_joints(positions, **options)
        has_arrived = all(abs(observation.positions[name] - position) < 1e-3
                          for name, position in positions.items())
        return observation if has_arrived else None

    takeover.read_observation()
    return wait_until(find_arrival)


def test_takeover_example(cluster: LocalCluster, capsys: pytest.CaptureFixture[str],
                          monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(cluster.directory)
    example = read_example("stuck_arms.md", "python")
    with run_arm(cluster) as arm, create_client(cluster) as client:
        wait_until(lambda: arm.runtime.get_status().state == SessionState.CLOUD)
        exec(example.replace("http://127.0.0.1:7402", cluster.get_api_url()), {})
        assert "['scene']" in capsys.readouterr().out
        client.submit_task("a")
        wait_until(lambda: client.get_task("a").state == "picked")
    assert [(entry["action"], entry["reason"], entry["request"])
            for entry in read_json(cluster, "audit")["entries"][-2:]] == [
        ("robot.take_over", "jammed", '{"force":false}'), ("robot.end_takeover", None, "{}")]


def test_operator_picks_with_a_permit(browser: Any, cluster: LocalCluster, tmp_path: Path) -> None:
    recording = RecordingOptions(tmp_path / "recordings", records_picks=True)
    with run_arm(cluster, recording=recording) as arm, create_client(cluster) as client:
        arm.is_stuck = True
        item_pose = {"base_x": 0.3, "base_y": 0, "waist": 0, "shoulder": 1, "elbow": -2}
        client.submit_task("a", payload={
            "item": compute_tool_position(np.array([*item_pose.values(), 0]))})
        wait_until(lambda: client.get_task("a").state == "assigned")
        takeover = client.take_over_robot(0)
        client.submit_task("b")
        move_until(takeover, item_pose | {"gripper": 0.08}, speed=1)
        for _ in range(10):
            observation = takeover.move_joints({"gripper": 0.02})
        assert observation.pick_state == "assigned" and not arm.is_holding
        with pytest.raises(ApiError, match='unknown joint "wrist"'):
            takeover.move_joints({"wrist": 1})
        open_site(browser, cluster)
        wait_for_text(browser, "#notices", "1 arm taken over")

        move_until(takeover, {"gripper": 0.02}, outputs={"request_permit": 1})
        assert arm.is_holding
        move_until(takeover, {"base_x": BIN_POSITION[0] - 0.9 * math.cos(1)})
        move_until(takeover, {"gripper": 0.08})
        wait_until(lambda: client.get_task("a").state == "picked")
        assert [attempt.taken_over for attempt in client.get_task_trace("a").attempts] == [True]
        assert client.get_task("b").state == "queued"
        arm.is_stuck = False
        takeover.release()
        wait_until(lambda: client.get_task("b").state == "picked")
        assert [pick.task_id for pick in client.read_picks().picks] == ["a", "b"]
    episodes = [Episode(path) for path in (tmp_path / "recordings").glob("*-pick.mcap")]
    assert {episode.metadata["task_id"]: episode.was_taken_over
            for episode in episodes} == {"a": True, "b": False}


def test_takeover_outlasts_its_operator_a_reboot_and_the_leader(cluster: LocalCluster) -> None:
    with create_client(cluster) as client:
        with run_arm(cluster) as arm:
            wait_until(lambda: arm.runtime.get_status().state == SessionState.CLOUD)
            first = client.take_over_robot(0)
            first.read_observation()
            first.move_joints({"base_y": 5})
            wait_until(lambda: arm.positions[1] > 0.01 and not arm.velocities.any())
            assert arm.positions[1] < 1
        cluster.stop_brain(cluster.find_leader())
        with run_arm(cluster) as arm:
            move_until(first, {"base_y": -0.1})
            with pytest.raises(ApiError, match="another session holds"):
                client.take_over_robot(0)
            second = client.take_over_robot(0, force=True)
            for call in (first.read_observation, first.release):
                with pytest.raises(ApiError, match="another session holds"):
                    call()
            move_until(second, {"base_y": 0.1})
            assert arm.runtime.get_status().state == SessionState.TAKEN_OVER
            cluster.run_command("robot", "end-takeover", "north", 0)
            wait_until(lambda: arm.runtime.get_status().state == SessionState.CLOUD)
