"""The verdict, the timeout and the resources of a case that uses cluster_harness."""

import ctypes
import os
import random
import resource
import shutil
import signal
import socket
import sys
import tempfile
import time
import traceback
from pathlib import Path

CASE_TIMEOUT_S = 87
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
PORT_BLOCK_SIZE = 20
PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36

_libc = ctypes.CDLL(None)
_temporary_directories = []
_port_reservations = []
_case_timeout_s = CASE_TIMEOUT_S


class HarnessError(Exception):
    """A step that the case depends on has failed."""


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)
    return condition


def wait_until(condition, timeout_s, interval_s=0.05):
    """Returns the first true result of `condition`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def _list_child_process_ids():
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            if int(path.read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                process_ids.append(int(path.parent.name))
        except (OSError, IndexError):
            continue
    return process_ids


def _exit_case(exit_status, last_line):
    """Kills every descendant process, deletes the temporary directories and exits."""
    for signal_number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    # This process is a subreaper, so each iteration adopts the children of the killed processes.
    for _ in range(10):
        for process_id in _list_child_process_ids():
            try:
                os.kill(process_id, signal.SIGKILL)
                os.waitpid(process_id, 0)
            except (ProcessLookupError, ChildProcessError):
                continue
    for directory in _temporary_directories:
        shutil.rmtree(directory, ignore_errors=True)
    try:
        sys.stderr.flush()
        print(" ".join(last_line.split()), flush=True)
    finally:
        os._exit(exit_status)


def finish_case(has_passed, finding):
    _exit_case(0 if has_passed else 1, ("PASS: " if has_passed else "FAIL: ") + finding)


def _handle_exception(exception_type, exception, trace):
    traceback.print_exception(exception_type, exception, trace)
    for directory in _temporary_directories:
        for path in sorted(directory.glob("*.log")):
            for line in path.read_text(errors="replace").splitlines()[-3:]:
                print(f"{path.name}: {line[:300]}", file=sys.stderr)
    _exit_case(2, f"ERROR: {exception_type.__name__}: {exception}")


def _handle_signal(signal_number, frame):
    traceback.print_stack(frame)
    _exit_case(
        2,
        (
            f"ERROR: the case exceeded its timeout of {_case_timeout_s} s"
            if signal_number == signal.SIGALRM
            else f"ERROR: received {signal.Signals(signal_number).name}"
        ),
    )


def set_case_timeout(timeout_s):
    """Replaces CASE_TIMEOUT_S with `timeout_s` from now."""
    global _case_timeout_s
    _case_timeout_s = timeout_s
    signal.alarm(timeout_s)


def set_parent_death_signal():
    _libc.prctl(PR_SET_PDEATHSIG, int(signal.SIGKILL))


def create_case_directory():
    """Returns a new directory, which is deleted when the case ends."""
    _temporary_directories.append(Path(tempfile.mkdtemp(prefix="fleetbrain-case-")))
    return _temporary_directories[-1]


class Project:
    """A checkout with a release build."""

    def __init__(self, directory):
        self.directory = Path(directory).resolve()
        self.binary_directory = self.directory / "build/release/bin"
        self.python_path = [
            str(self.directory / "build/release/python"),
            str(self.directory / "examples/toy_arm"),
        ]
        require_condition(
            Path(self.python_path[0]).is_dir(), f"{self.python_path[0]} does not exist"
        )

    def create_environment(self):
        inherited = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("FLEETBRAIN_") and not name.lower().endswith("_proxy")
        }
        return {
            **inherited,
            "PYTHONPATH": os.pathsep.join(self.python_path),
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONUNBUFFERED": "1",
        }


def get_released_project(version):
    """Returns a release that scripts/build_release.sh has built."""
    directory = os.environ.get("FLEETBRAIN_RELEASES_DIRECTORY")
    return Project(Path(directory or PROJECT.directory / "build/released") / version)


def reserve_ports():
    """Returns the first of PORT_BLOCK_SIZE - 1 free ports outside the ephemeral range.

    The port before them stays bound until exit, which excludes concurrent cases from the block.
    """
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    blocks = [
        port
        for port in range(10000, 65536 - PORT_BLOCK_SIZE, PORT_BLOCK_SIZE)
        if port + PORT_BLOCK_SIZE <= first or port > last
    ]
    for block in random.SystemRandom().sample(blocks, min(len(blocks), 100)):
        reservation = socket.socket()
        try:
            reservation.bind(("127.0.0.1", block))
            for port in range(block + 1, block + PORT_BLOCK_SIZE):
                for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=socket_type) as probe:
                        probe.bind(("127.0.0.1", port))
        except OSError:
            reservation.close()
            continue
        _port_reservations.append(reservation)
        return block + 1
    raise HarnessError(
        f"no {PORT_BLOCK_SIZE} free ports outside the ephemeral range {first}-{last}"
    )


sys.excepthook = _handle_exception
require_condition(len(sys.argv) >= 2, f"usage: {sys.argv[0]} PROJECT_DIRECTORY")
PROJECT = Project(sys.argv[1])
_libc.prctl(PR_SET_CHILD_SUBREAPER, 1)
_descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (min(_descriptor_limit, 65536), _descriptor_limit))
for _signal_number in (signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
    signal.signal(_signal_number, _handle_signal)
signal.alarm(CASE_TIMEOUT_S)
