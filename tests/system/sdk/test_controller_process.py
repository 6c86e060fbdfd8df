"""Threads, exceptions and exits of the process that runs the control loop."""

import gc
import subprocess
import sys
import textwrap
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from arm_driver import start_runtime
from fleetbrain.robot import CommandSource, RobotRuntime
from local_cluster import TIMEOUT_S, LocalCluster, choose_base_port, wait_until
from toy_arm import JOINTS

ZEROS = np.zeros(len(JOINTS))
PROGRAM_HEADER = """
import os, resource, sys, threading, time
from fleetbrain.robot import RobotRuntime, TickTimer
from toy_arm import JOINTS
zeros = [0] * len(JOINTS)
"""


@pytest.fixture
def runtime_paths(tmp_path: Path) -> tuple[Path, Path]:
    (tmp_path / "credentials").write_text(
        f'version = 1\nsite_id = 0\nrobot_id = 0\nkey_generation = 0\nkey = "{"0" * 64}"\n'
        f'brains = ["127.0.0.1:{(port := choose_base_port())}", "localhost:{port}"]\n')
    return tmp_path / "credentials", tmp_path / "journal"


def run_program(source: str, *arguments: Path) -> None:
    result = subprocess.run(
        [sys.executable, "-Bc", PROGRAM_HEADER + textwrap.dedent(source), *arguments],
        capture_output=True, text=True, timeout=2 * TIMEOUT_S)
    assert result.returncode == 0, result.stderr


def test_thread_limit_stops_neither_the_journal_nor_the_images(cluster: LocalCluster) -> None:
    start_runtime(cluster).close()
    cluster.directory.chmod(0o777)
    run_program("""
        import numpy
        from fleetbrain.robot import JpegOptions
        with RobotRuntime(JOINTS, *sys.argv[1:], jpeg=JpegOptions(["image"])) as runtime:
            if os.getuid() == 0:  # The limit does not apply to root.
                os.setuid(65534)
            resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
            runtime.set_observation({"image": numpy.zeros((64, 64, 3), "uint8")}, {"image": None})
            while runtime.get_status().jpeg_quality == 0:
                runtime.compute_command(zeros, zeros)
                time.sleep(0.005)
    """, cluster.directory / "north-0.toml", cluster.directory / "journal")


def test_thread_limit_delays_the_lookup_of_host_names(runtime_paths: tuple[Path, Path]) -> None:
    run_program("""
        with RobotRuntime(JOINTS, *sys.argv[1:]):
            if os.getuid() == 0:
                os.setuid(65534)
            resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
            time.sleep(4)  # An unanswered robot repeats the lookup after 3 s.
    """, *runtime_paths)


@pytest.mark.parametrize("statement", ["timer.wait_for_next_tick()",
                                       "runtime.compute_command(zeros, zeros)"])
def test_program_exits_while_a_daemon_thread_runs_the_loop(runtime_paths: tuple[Path, Path],
                                                           statement: str) -> None:
    run_program(f"""
        class SlowFinalizer:
            def __del__(self, sleep=time.sleep):
                sleep(0.2)

        def run_loop():
            runtime = RobotRuntime(JOINTS, *sys.argv[1:],
                                   fallback=lambda *state: time.sleep(0.005) or state)
            timer = TickTimer(0.005)
            while True:
                {statement}
                has_ticked.set()

        has_ticked = threading.Event()
        sys.finalizer = SlowFinalizer()
        threading.Thread(target=run_loop, daemon=True).start()
        has_ticked.wait()
    """, *runtime_paths)


@pytest.mark.parametrize("is_subclass", [False, True])
def test_garbage_collector_closes_a_runtime_whose_fallback_refers_to_it(
        runtime_paths: tuple[Path, Path], is_subclass: bool) -> None:
    class Owner:
        def __init__(self) -> None:
            self.runtime = RobotRuntime(JOINTS, *runtime_paths, fallback=self.hold_position)

        def hold_position(self, positions: Any, velocities: Any) -> tuple[Any, Any]:
            return positions, velocities

    class Subclass(RobotRuntime):
        def __init__(self) -> None:
            gc.collect()  # Traverses the object before its construction.
            super().__init__(JOINTS, *runtime_paths, fallback=self.hold_position)

        hold_position = Owner.hold_position

    (Subclass if is_subclass else Owner)()
    gc.collect()
    RobotRuntime(JOINTS, *runtime_paths).close()  # Needs the journal's lock.


def test_exit_stops_a_runtime_that_is_never_destroyed(runtime_paths: tuple[Path, Path]) -> None:
    # The C library's exit function runs after the interpreter's, and lists the threads.
    run_program("""
        import ctypes
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(RobotRuntime(JOINTS, *sys.argv[1:])))
        libc = ctypes.CDLL(None)
        libc.strdup.restype = ctypes.c_void_p
        command = f"cat /proc/{os.getpid()}/task/*/comm > {sys.argv[2]}.threads"
        libc.__cxa_atexit(libc.system, ctypes.c_void_p(libc.strdup(command.encode())), None)
    """, *runtime_paths)
    thread_names = Path(f"{runtime_paths[1]}.threads").read_text().split()
    assert thread_names and "fleetbrain" not in thread_names


@pytest.mark.parametrize("exception_type", [SystemExit, KeyboardInterrupt])
def test_exit_request_in_the_fallback_reaches_the_loop(
        runtime_paths: tuple[Path, Path], exception_type: type[BaseException]) -> None:
    exceptions = [exception_type(3)]

    def compute_target(positions: Any, velocities: Any) -> tuple[Any, Any]:
        if exceptions:
            raise exceptions.pop()
        return positions, velocities

    with RobotRuntime(JOINTS, *runtime_paths, fallback=compute_target) as runtime:
        with pytest.raises(exception_type, match="3"):
            runtime.compute_command(ZEROS, ZEROS)
        runtime.compute_command(ZEROS, ZEROS)


def test_other_threads_can_call_while_the_fallback_runs(runtime_paths: tuple[Path, Path]) -> None:
    has_called = threading.Event()
    futures: list[Future[None]] = []
    reentry_errors: list[str] = []

    def call_runtime() -> None:
        try:
            runtime.notify_scene_change()
            runtime.set_accepting_tasks(False)
            runtime.get_status()
        finally:
            has_called.set()
        runtime.reset_motion()
        runtime.close()

    def compute_target(positions: Any, velocities: Any) -> tuple[Any, Any]:
        futures.append(executor.submit(call_runtime))
        has_called.wait(TIMEOUT_S)
        try:
            runtime.reset_motion()
        except RuntimeError as error:
            reentry_errors.append(str(error))
        return positions, velocities

    with (RobotRuntime(JOINTS, *runtime_paths, fallback=compute_target) as runtime,
          ThreadPoolExecutor() as executor):
        runtime.compute_command(ZEROS, ZEROS)
        futures[0].result()
    assert reentry_errors == ["the runtime is running its fallback function"]


@pytest.mark.parametrize("bad_frame, expected_refusal", [
    ([np.zeros((16, 16), np.uint8), None], "ValueError"),
    (b"", "is empty, expected an image"),
    (False, "is empty, expected an image")])
def test_bad_frame_stops_the_arm(cluster: LocalCluster, bad_frame: Any,
                                 expected_refusal: str) -> None:
    frame = np.zeros((2, 16, 16), np.uint8)
    with start_runtime(cluster) as runtime:
        runtime.set_observation({"stereo": frame})
        runtime.set_observation({"stereo": bad_frame})
        wait_until(lambda: runtime.compute_command(ZEROS, ZEROS) and
                   expected_refusal in runtime.get_status().refusal)
        runtime.set_observation({"stereo": frame}, {"stereo": None})
        wait_until(lambda: runtime.compute_command(ZEROS, ZEROS).source == CommandSource.CHUNK)
