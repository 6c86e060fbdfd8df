"""A Python policy that is replayed on a recording of its own run on a cluster."""

import dataclasses
import pickle
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from arm_driver import run_until, start_runtime, submit_task
from fleetbrain.policy import Chunk, Joint, Observation, Purpose
from fleetbrain.recording import RecordingError, read_exchanges, read_messages, replay_policy
from fleetbrain.recording.replay import compute_position_errors
from fleetbrain.robot import JpegOptions, RecordingOptions, VideoOptions
from local_cluster import BINARY_DIRECTORY, LocalCluster, run_fleetbrain
from replayed_policy import compute_chunk
from robot_link import start_link
from test_images import PLANAR_IMAGE
from test_policy_adapters import ClusterFactory, configure_policy
from toy_arm import ToyArm

PROGRAM = BINARY_DIRECTORY / "fleetbrain"
POLICY_PATH = Path(__file__).with_name("replayed_policy.py")
AMPLITUDE = 0.3
OPTION_TYPES = {"jpeg": JpegOptions, "video": VideoOptions}


class TwoCameraArm(ToyArm):
    def publish_observation(self) -> None:
        column = int(abs(self.positions[0]) * 400) % 500
        image = PLANAR_IMAGE[:, :48, column:column + 64]
        self.runtime.set_observation({"head": image, "wrist": image.transpose(1, 2, 0)[:8]},
                                     {"head": None, "wrist": None})


def run_chunks(arm: ToyArm, chunk_count: int) -> None:
    chunk_count += arm.runtime.get_status().counters.accepted_chunk_count
    run_until(arm, lambda _: arm.runtime.get_status().counters.accepted_chunk_count >= chunk_count)


@pytest.fixture(scope="module", params=list(OPTION_TYPES))
def run_directory(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Has the policy's log, a pick with a scene change and a failover, and a call in mid-motion.

    The arm with video also loses packets.
    """
    directory = tmp_path_factory.mktemp("run")
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"))
    command = [sys.executable, "-B", str(POLICY_PATH), str(AMPLITUDE), str(directory / "log")]
    configure_policy(cluster, "python", f"[policy.python]\ncommand = {command}\n")
    cluster.edit_config('kind = "python"', 'kind = "python"\nversion = "v7"')
    cluster.bootstrap_brains()
    with ExitStack() as stack:
        stack.callback(cluster.stop_brains)
        if request.param == "video":
            stack.enter_context(start_link(cluster, round_trip_s=0.01, loss_probability=0.03))
        cluster.start_brains()
        submit_task(cluster, "t1", {"item": [3, 3, 3]})
        options = RecordingOptions(directory, duration_s=1, records_picks=True)
        codec_options = {request.param: OPTION_TYPES[request.param](["head"])}
        with start_runtime(cluster, recording=options, **codec_options) as runtime:
            arm = TwoCameraArm(runtime)
            run_until(arm, lambda tick: tick.task)
            run_chunks(arm, 25)
            runtime.save_recording()
            run_chunks(arm, 5)
            runtime.notify_scene_change()
            run_chunks(arm, 10)
            cluster.stop_brain(runtime.get_status().owner_id)
            run_chunks(arm, 10)
    return directory


def find_recording(directory: Path, trigger: str) -> Path:
    [path] = directory.glob(f"*-{trigger}.mcap")
    return path


def read_policy_log(path: Path) -> Iterator[tuple[Observation, Chunk]]:
    with path.open("rb") as log:
        while log.peek():
            yield from pickle.load(log)


def run_replay(*arguments: object) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([sys.executable, "-B", "-m", "fleetbrain.recording", "--program", PROGRAM,
                           *map(str, arguments)], capture_output=True, text=True)


@pytest.mark.parametrize("trigger, min_count", [("pick", 40), ("call", 5)])
def test_inputs_equal_those_of_the_brain(run_directory: Path, trigger: str, min_count: int) -> None:
    inputs = {np.float32(chunk.positions).tobytes(): observation
              for observation, chunk in read_policy_log(run_directory / "log")
              if observation.purpose == Purpose.CONTROL}
    path = find_recording(run_directory, trigger)
    exchanges = [exchange for exchange in read_exchanges(path, PROGRAM) if exchange.is_exact]
    assert len(exchanges) >= min_count
    for exchange in exchanges:
        np.testing.assert_equal(dataclasses.asdict(exchange.observation),
                                dataclasses.asdict(inputs[exchange.chunk.positions.tobytes()]))
    assert exchanges[-1].observation.tensors["head"].shape == (3, 48, 64)
    assert exchanges[-1].observation.task.id == "t1"
    assert exchanges[-1].model_version == "v7"


def test_library_call_measures_the_difference(run_directory: Path) -> None:
    def list_errors(compute: Any) -> Any:
        return np.array([comparison.position_errors for comparison in replay_policy(
            find_recording(run_directory, "pick"), lambda batch: [compute(batch[0])], PROGRAM)
            if comparison.exchange.is_exact])

    assert list_errors(lambda entry: compute_chunk(entry, AMPLITUDE)).max() == 0
    errors = list_errors(lambda entry: compute_chunk(entry, AMPLITUDE + 0.1))
    assert errors[:, 0] == pytest.approx(0.1 * (1 - np.cos(0.76)), abs=1e-5)
    assert errors[:, 1:].max() == 0
    assert np.isinf(list_errors(lambda entry: None)).all()
    with pytest.raises(ValueError, match="Chunk.positions has shape"):
        list_errors(lambda entry: Chunk([[0]], 0.1))


def test_actions_are_spliced_before_the_comparison(run_directory: Path) -> None:
    for comparison in replay_policy(find_recording(run_directory, "call"),
                                    lambda batch: [Chunk.hold_position()], PROGRAM):
        start = comparison.exchange.observation.committed_positions[-1]
        assert comparison.chunk.positions[0] == pytest.approx(start, abs=1e-6)
        assert not comparison.chunk.velocities[-1].any()
    assert comparison.position_errors[0] > 0


def test_video_needs_pictures_only_at_the_start_of_a_file(run_directory: Path) -> None:
    path = find_recording(run_directory, "call")
    has_video = any(body.HasField("frame") for *_, body in read_messages(path, ["/requests"]))
    assert (1 <= len(list(read_messages(path, ["/pictures"]))) <= 4) == has_video


def test_command_finds_the_files_of_a_task(run_directory: Path) -> None:
    paths = run_fleetbrain("recording", "find", "t1", run_directory).stdout.split()
    assert paths == sorted(map(str, run_directory.glob("*.mcap"))) and len(paths) >= 2
    assert "no recording of the task" in run_fleetbrain(
        "recording", "find", "t2", run_directory, expected_status=1).stderr
    assert "cannot list" in run_fleetbrain(
        "recording", "find", "t1", run_directory / "absent", expected_status=1).stderr


def test_outputs_and_state_are_recorded_and_compared(run_directory: Path) -> None:
    def compute_chunks(batch: list[Observation]) -> list[Chunk]:
        return [dataclasses.replace(compute_chunk(batch[0], AMPLITUDE),
                                    outputs={"amplitude": {0: AMPLITUDE + 1, 0.3: 0}, "new": 1})]

    path = find_recording(run_directory, "pick")
    *_, comparison = replay_policy(path, compute_chunks, PROGRAM)
    assert comparison.output_errors == pytest.approx({"amplitude": 1, "new": np.inf})
    assert comparison.exchange.observation.state
    assert comparison.chunk.state == comparison.exchange.chunk.state
    assert ("amplitude", float(np.float32(AMPLITUDE))) in {
        (output.name, output.value) for message in read_messages(path, ["/ticks"])
        for output in message.body.outputs}


def test_two_stage_policy_gets_the_brains_refreshes(create_cluster: ClusterFactory, tmp_path: Path,
                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HAS_SLOW_STAGE", "1")
    cluster = create_cluster(brain_count=1)
    command = ["env", "HAS_SLOW_STAGE=1", sys.executable, "-B", str(POLICY_PATH), str(AMPLITUDE)]
    configure_policy(cluster, "python", f"[policy.python]\ncommand = {command}\n[policy.cache]\n"
                                        "robot_mib = 1\nworker_mib = 64\nrefresh_rate_hz = 2\n")
    cluster.bootstrap_brains()
    cluster.start_brains()
    submit_task(cluster, "t1", {"item": [3, 3, 3]})
    with start_runtime(cluster, recording=RecordingOptions(tmp_path, duration_s=2)) as runtime:
        run_chunks(TwoCameraArm(runtime), 33)
        runtime.save_recording()
    path = find_recording(tmp_path, "call")
    refresh_flags = [exchange.observation.cache_use[2] for exchange in read_exchanges(path, PROGRAM)
                     if exchange.is_exact]
    assert 0 < sum(refresh_flags) < len(refresh_flags) / 2
    result = run_replay(path, POLICY_PATH, AMPLITUDE)
    assert result.returncode == 0 and "\n0 of " in result.stdout, result


def test_chunks_of_other_steps_and_turns_are_comparable() -> None:
    joints = (Joint("slide", "prismatic", -9, 9, 1, 1), Joint("wheel", "continuous", 0, 0, 1, 1))
    coarse = Chunk([[0, 0], [2, 0], [9, 3]], 0.2)
    fine = Chunk([[0, 2 * np.pi], [1, 2 * np.pi], [2.5, 2 * np.pi]], 0.1)
    assert compute_position_errors(coarse, fine, joints) == pytest.approx([0.5, 0], abs=1e-6)


def test_command_runs_an_unchanged_policy_program(run_directory: Path) -> None:
    path = find_recording(run_directory, "pick")
    result = run_replay(path, POLICY_PATH, AMPLITUDE)
    assert result.returncode == 0 and "\n0 of " in result.stdout, result
    result = run_replay(path, POLICY_PATH, AMPLITUDE + 0.1)
    assert result.returncode == 1 and "joint 'base_x' differs" in result.stdout, result
    result = run_replay("--tolerance", 0.05, path, POLICY_PATH, AMPLITUDE + 0.1)
    assert result.returncode == 1 and "output 'amplitude' differs" in result.stdout, result
    assert run_replay("--tolerance", 0.11, path, POLICY_PATH, AMPLITUDE + 0.1).returncode == 0
    for arguments, expected_message in [
            ((POLICY_PATH, POLICY_PATH), "not an MCAP file"),
            ((run_directory / "absent", POLICY_PATH), "No such file"),
            (("--program", "/bin/false", path, POLICY_PATH, 1), "/bin/false cannot decode"),
            ((path, POLICY_PATH, "wide"), "ValueError: could not convert"),
            ((path, POLICY_PATH.with_name("arm_driver.py")), "did not call")]:
        result = run_replay(*arguments)
        assert result.returncode == 2 and expected_message in result.stderr, result


def test_damaged_or_newer_file_is_refused(run_directory: Path, tmp_path: Path) -> None:
    content = find_recording(run_directory, "call").read_bytes()
    path = tmp_path / "damaged.mcap"
    size = len(content)
    for offset in [*range(120), *range(120, size, size // 60), *range(size - 40, size)]:
        flipped = content[:offset] + bytes([content[offset] ^ 0x10]) + content[offset + 1:]
        for damaged_content in (content[:offset], flipped):
            path.write_bytes(damaged_content)
            with pytest.raises(RecordingError):
                list(read_messages(path))
    path.write_bytes(content.replace(b"format_version\1\0\0\x001", b"format_version\1\0\0\x002"))
    with pytest.raises(RecordingError, match="format_version=2, expected 1"):
        next(read_messages(path))
