"""A cluster on random loopback addresses, operated only as docs/operations/operations.md
describes."""

import os
import random
import re
import signal
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from api_client import load_api, wait_until

BINARY_DIRECTORY = Path(os.environ.get("FLEETBRAIN_BINARY_DIRECTORY",
                                       Path(__file__).resolve().parents[2] / "build/release/bin"))
FLEETSIM = BINARY_DIRECTORY / "fleetsim"


class Cluster:
    """`sites` maps names to expected robots. The caller must call kill_brains at the end."""

    def __init__(self, directory: Path, brain_count: int, sites: dict[str, int],
                 binary_directory: Path = BINARY_DIRECTORY, brain_network: str = "") -> None:
        """A brain_network, such as "192.0.2", replaces the loopback network except in the API."""
        # These two apply to the processes that start from now on.
        self.binary_directory = binary_directory
        self.environment = dict(os.environ)
        self.directory = directory
        self.config_path = directory / "fleetbrain.toml"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.run_command("init", directory, "--replicas", 3, "--hosts",
                         ",".join(f"{network}.{brain + 1}" for brain in range(brain_count)),
                         *(f"--site={name}:{count}" for name, count in sites.items()))
        self.config_path.write_text(re.sub(rf'((robot|peer)_address = "){network}',
                                           rf"\g<1>{brain_network or network}",
                                           self.config_path.read_text()))
        self.api = load_api(directory)
        for brain in {brain for name in sites for brain in self.get_site(name)["replicas"]}:
            self.run_command("bootstrap", *self.get_brain_options(brain))

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run(
            [self.binary_directory / "fleetbrain", "--config", self.config_path,
             *map(str, arguments)], check=False, capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(f"arguments={arguments} failed: {result.stderr}")
        return result.stdout.strip()

    def can_restart(self, brain: int) -> bool:
        try:
            self.run_command("brain", "check-restart", brain)
        except RuntimeError:
            return False
        return True

    def get_site(self, name: str) -> dict[str, Any]:
        sites: list[dict[str, Any]] = tomllib.loads(self.config_path.read_text())["sites"]
        return next(site for site in sites if site["name"] == name)

    def set_key(self, key: str, value: object, after: str = "") -> None:
        """Sets the first `key` that follows the text `after` in the configuration file."""
        self.config_path.write_text(re.sub(rf"(?sm)({re.escape(after)}.*?^{key} = )[^\n]*",
                                           rf"\g<1>{value}", self.config_path.read_text(), count=1))

    def get_data_directory(self, brain: int) -> Path:
        return self.directory / f"data/{brain}"

    def get_brain_options(self, brain: int) -> list[str]:
        return ["--id", str(brain), "--data-directory", str(self.get_data_directory(brain))]

    def enroll_robot(self, site: str, robot: int) -> Path:
        """Returns the robot's credentials file."""
        self.run_command("robot", "enroll", site, robot, "--output-directory", self.directory)
        return self.directory / f"{site}-{robot}.toml"

    def find_leader(self, site: str) -> int:
        leaders = wait_until(
            lambda: {self.api.read_resource(f"/v1/sites/{site}/ledger")["leader"]} - {None},
            f"a leader of site={site}")
        return int(leaders.pop())

    def spawn_brain(self, brain: int) -> None:
        with (self.directory / f"brain-{brain}.log").open("ab") as log:
            self.processes[brain] = subprocess.Popen(
                [self.binary_directory / "fleetbrain", "brain", "--config", self.config_path,
                 *self.get_brain_options(brain)], stderr=log, env=self.environment)

    def start_brains(self, *brains: int) -> None:
        """Spawns those that do not run, and returns once each of them is ready."""
        for brain in set(brains) - self.processes.keys():
            self.spawn_brain(brain)
        for brain in brains:
            wait_until(lambda: self._is_ready(brain), f"/readyz of brain={brain}")

    def _is_ready(self, brain: int) -> bool:
        if (status := self.processes[brain].poll()) is not None:
            raise RuntimeError(f"brain={brain} exited with status={status}; see {self.directory}")
        return self.api.send_request(brain, "GET", "/readyz")[0] == 200

    @contextmanager
    def pause_brains(self, brains: set[int]) -> Iterator[None]:
        """All threads of `brains` are stopped before the block starts."""
        try:
            for brain in brains:
                self.processes[brain].send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, self.processes[brain].pid, os.WSTOPPED)
            yield
        finally:
            for brain in brains:
                self.processes[brain].send_signal(signal.SIGCONT)

    def stop_brain(self, brain: int, signal_number: int = signal.SIGKILL) -> int:
        process = self.processes.pop(brain)
        process.send_signal(signal_number)
        return process.wait()

    def kill_brains(self) -> None:
        for brain in list(self.processes):
            self.stop_brain(brain)
