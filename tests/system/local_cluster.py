"""A cluster of real `fleetbrain brain` processes on a loopback address of its own."""

import ctypes
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(
    os.environ.get("FLEETBRAIN_BINARY_DIRECTORY", SOURCE_DIRECTORY / "build/release/bin"))
TIMEOUT_S = 60.0
PR_SET_PDEATHSIG = 1
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
PORT_MARGIN = 200
# Chromium refuses to connect to some ports, such as 5061. The highest of them is 10080.
MIN_PORT = 10081

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value | None], timeout_s: float = TIMEOUT_S) -> Value:
    """Returns the first true result of get_value. A connection error counts as false."""
    deadline = time.monotonic() + timeout_s
    while True:
        last_error = None
        try:
            if value := get_value():
                return value
        except (OSError, http.client.HTTPException) as error:
            last_error = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {timeout_s} s") from last_error
        time.sleep(0.05)


def read_wildcard_ports() -> set[int]:
    """Returns the TCP and UDP ports that are bound on every address of this host."""
    tables = [Path("/proc/net", name) for name in ("tcp", "tcp6", "udp", "udp6")]
    return {int(port, 16) for table in tables if table.exists()
            for port in re.findall(r"(?m)^ *\d+: 0+:(\w{4}) ", table.read_text())}


def choose_base_port() -> int:
    """Returns a random port such that the ports within PORT_MARGIN of it are neither ephemeral nor
    bound on every address.

    An outgoing connection could take an ephemeral port while its brain is down. A host with too few
    other ports gets an ephemeral one.
    """
    first_port, last_port = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    ports = set(range(MIN_PORT + PORT_MARGIN, 65536 - PORT_MARGIN))
    for bound_port in read_wildcard_ports():
        ports.difference_update(range(bound_port - PORT_MARGIN, bound_port + PORT_MARGIN + 1))
    ephemeral_ports = range(first_port - PORT_MARGIN, last_port + PORT_MARGIN + 1)
    return random.SystemRandom().choice(list(ports.difference(ephemeral_ports) or ports))


def start_process(arguments: Sequence[object], log_path: Path,
                  environment: dict[str, str] | None = None) -> "subprocess.Popen[bytes]":
    """Starts a process that appends its output to log_path, and dies with the calling thread."""
    prctl = ctypes.CDLL(None).prctl
    with log_path.open("ab") as log:
        return subprocess.Popen(
            [str(argument) for argument in arguments], stdin=subprocess.DEVNULL, stdout=log,
            stderr=log, env={**os.environ, **(environment or {})},
            preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL))


def make_preload_environment(library_path: Path) -> dict[str, str]:
    return {"LD_PRELOAD": str(library_path),
            # By default, AddressSanitizer refuses to load after a preloaded library.
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}


def make_clock_environment(offset: str) -> dict[str, str]:
    """Returns the variables that shift a process's wall clock by `offset`, such as "-3d"."""
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return {**make_preload_environment(library_path), "FAKETIME": offset,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def read_example(page: str, language: str, index: int = 0) -> str:
    """Returns the code block at `index` among those in `language` of a guide."""
    text = (SOURCE_DIRECTORY / "docs/guides" / page).read_text()
    return str(re.findall(f"```{language}\n(.*?)```", text, re.DOTALL)[index])


def read_peak_memory_mib(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10


def run_fleetbrain(*arguments: object, expected_status: int = 0,
                   input_text: str = "",
                   binary_directory: Path = BINARY_DIRECTORY) -> "subprocess.CompletedProcess[str]":
    """Runs the CLI and asserts its exit status."""
    result = subprocess.run([str(binary_directory / "fleetbrain"), *map(str, arguments)],
                            input=input_text, capture_output=True, text=True, timeout=300)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str

    def parse_json(self) -> Any:
        return json.loads(self.text)


class LocalCluster:
    """Runs `fleetbrain init` in `directory`. Then call bootstrap_brains and start_brains."""

    def __init__(self, directory: Path, brain_count: int = 3, sites: Sequence[str] = ("north",),
                 replica_count: int = 3, binary_directory: Path = BINARY_DIRECTORY) -> None:
        # All of 127.0.0.0/8 is local, so concurrent clusters do not compete for ports.
        generator = random.SystemRandom()
        self.host = "127." + ".".join(str(generator.randint(2, 254)) for _ in range(3))
        self.base_port = choose_base_port()
        self.directory = directory
        self.brain_count = brain_count
        self.binary_directory = binary_directory
        self.config_path = directory / "fleetbrain.toml"
        # For brains that have their own copy of the configuration.
        self.brain_config_paths: dict[int, Path] = {}
        self.brain_arguments: dict[int, list[str]] = {}  # Further options of `fleetbrain brain`.
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        run_fleetbrain("init", directory, "--hosts", ",".join([self.host] * brain_count),
                       "--site", ",".join(sites), "--replicas", min(replica_count, brain_count),
                       "--base-port", self.base_port, binary_directory=binary_directory)
        self.token = (directory / "secrets/admin.token").read_text().strip()

    def bootstrap_brains(self) -> None:
        for brain_id in range(self.brain_count):
            self.run_command("bootstrap", "--id", brain_id,
                             "--data-directory", self.get_data_directory(brain_id))

    def get_data_directory(self, brain_id: int) -> Path:
        return self.directory / "data" / str(brain_id)

    def get_log_path(self, brain_id: int) -> Path:
        return self.directory / f"brain-{brain_id}.log"

    def get_api_port(self, brain_id: int) -> int:
        return self.base_port + 3 * brain_id + 2

    def get_api_address(self, brain_id: int = 0) -> str:
        return f"{self.host}:{self.get_api_port(brain_id)}"

    def get_api_url(self, brain_id: int = 0) -> str:
        return "http://" + self.get_api_address(brain_id)

    def edit_config(self, old_text: str, new_text: str) -> None:
        text = self.config_path.read_text()
        assert old_text in text
        self.config_path.write_text(text.replace(old_text, new_text))

    def remove_brain_table(self, brain_id: int) -> str:
        """Removes the brain from the configuration file, and returns its table."""
        table: str = re.findall(rf"\n\[\[brains\]\]\nid = {brain_id}\n(?:.+\n)+",
                                self.config_path.read_text())[0]
        self.edit_config(table, "")
        return table

    def start_brain(self, brain_id: int, environment: dict[str, str] | None = None) -> None:
        """Returns once the brain answers /healthz."""
        process = self.processes[brain_id] = start_process(
            [self.binary_directory / "fleetbrain", "brain",
             "--config", self.brain_config_paths.get(brain_id, self.config_path),
             "--id", brain_id, "--data-directory", self.get_data_directory(brain_id),
             *self.brain_arguments.get(brain_id, [])],
            self.get_log_path(brain_id), environment)
        wait_until(lambda: process.poll() is not None or
                   self.send_request("GET", "/healthz", brain_id=brain_id).status == 200)
        assert process.poll() is None, self.get_log_path(brain_id).read_text()

    def start_tls_brain(self) -> int:
        """Bootstraps the cluster, starts brain 0 with HTTPS, and returns the port of its API."""
        self.bootstrap_brains()
        port = self.get_api_port(0)
        # A brain uses TLS on every address but loopback.
        process = self.processes[0] = start_process(
            [self.binary_directory / "fleetbrain", "brain", "--config", self.config_path, "--id", 0,
             "--data-directory", self.get_data_directory(0), "--listen-api", f"0.0.0.0:{port}"],
            self.get_log_path(0))
        wait_until(lambda: process.poll() is not None or
                   '"started"' in self.get_log_path(0).read_text())
        assert process.poll() is None, self.get_log_path(0).read_text()
        return port

    def start_brains(self) -> None:
        """Starts every brain that is not running, and waits until all are ready."""
        for brain_id in range(self.brain_count):
            if brain_id not in self.processes:
                self.start_brain(brain_id)
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        wait_until(lambda: all(self.send_request("GET", "/readyz", brain_id=brain_id).status == 200
                               for brain_id in self.processes))

    def stop_brain(self, brain_id: int, signal_number: int = signal.SIGKILL) -> int:
        """Sends the signal, waits for the exit, and returns the exit status."""
        self.processes[brain_id].send_signal(signal_number)
        status = self.processes[brain_id].wait(TIMEOUT_S)
        del self.processes[brain_id]
        return status

    def stop_brains(self) -> None:
        """Kills the brains, and asserts that none had exited by itself."""
        statuses = {brain_id: self.stop_brain(brain_id) for brain_id in list(self.processes)}
        for brain_id, status in statuses.items():
            assert status == -signal.SIGKILL, self.get_log_path(brain_id).read_text()

    def send_request(self, method: str, target: str, body: Any = None, brain_id: int | None = None,
                     token: str | None = None) -> Response:
        """Sends one request, without retries, by default to the lowest running brain."""
        connection = http.client.HTTPConnection(
            self.get_api_address(min(self.processes) if brain_id is None else brain_id),
            timeout=TIMEOUT_S)
        try:
            connection.request(
                method, target, body if isinstance(body, bytes | None) else json.dumps(body),
                {"Authorization": f"Bearer {self.token if token is None else token}"})
            response = connection.getresponse()
            return Response(response.status, response.headers,
                            response.read().decode(errors="replace"))
        finally:
            connection.close()

    def run_command(self, *arguments: object, expected_status: int = 0,
                    input_text: str = "") -> "subprocess.CompletedProcess[str]":
        return run_fleetbrain("--config", self.config_path, *arguments,
                              expected_status=expected_status, input_text=input_text,
                              binary_directory=self.binary_directory)

    def run_json_command(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def restore_site(self, backup_path: Path) -> None:
        """Replaces the data of every running brain by the backup of the site north."""
        brain_ids = list(self.processes)
        self.stop_brains()
        for brain_id in brain_ids:
            shutil.rmtree(self.get_data_directory(brain_id))
            self.run_command("ledger", "restore", "north", backup_path, "--id", brain_id,
                             "--data-directory", self.get_data_directory(brain_id))
        self.start_brains()

    def find_leader(self, site: str = "north") -> int:
        """Waits for a running brain that leads `site`, and returns its id."""
        return wait_until(lambda: [
            brain_id for brain_id in self.processes
            for replica in self.send_request("GET", "/v1/brain", brain_id=brain_id)
            .parse_json()["replicas"] if (replica["site"], replica["role"]) == (site, "leader")])[0]
