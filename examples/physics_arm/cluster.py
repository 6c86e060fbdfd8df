"""Three real brain processes on a loopback address, which serve sorting_policy.py."""

import dataclasses
import json
import random
import subprocess
import sys
from pathlib import Path

from arm_model import JOINTS
from child_process import ChildProcess
from fleetbrain.client import Client
from link_relay import relay_packets

BRAIN_IDS = range(3)
BASE_PORT = 7400  # Each brain has three ports from here: robot, peer and API.
LISTEN_PORT = 7410  # Each brain receives the relayed packets on one port from here.
SITE = "main"


class Cluster:
    def __init__(self, directory: Path, link_mbit_s: float) -> None:
        self.directory = directory
        self.config_path = directory / "fleetbrain.toml"
        # All of 127.0.0.0/8 is local, so concurrent runs do not compete for ports.
        self.host = "127." + ".".join(str(random.randint(2, 254)) for _ in range(3))
        self.brains: dict[int, subprocess.Popen[bytes]] = {}
        self.write_config()
        self.client = Client(
            [f"http://{self.host}:{BASE_PORT + 3 * brain_id + 2}" for brain_id in BRAIN_IDS],
            (directory / "secrets/admin.token").read_text().strip(), SITE)
        self.relay = ChildProcess(relay_packets, {
            (self.host, BASE_PORT + 3 * brain_id): (self.host, LISTEN_PORT + brain_id)
            for brain_id in BRAIN_IDS}, link_mbit_s)

    def write_config(self) -> None:
        self.run_command("init", self.directory, "--base-port", BASE_PORT,
                         "--hosts", ",".join(self.host for _ in BRAIN_IDS))
        command = [sys.executable, str(Path(__file__).resolve().with_name("sorting_policy.py"))]
        lines = [self.config_path.read_text().replace('kind = "simulated"', 'kind = "python"'),
                 "[policy.python]", f"command = {json.dumps(command)}"]
        for joint in map(dataclasses.asdict, JOINTS):
            lines += ["[[policy.joints]]", *(f"{key} = {json.dumps(joint[key])}" for key in joint)]
        self.config_path.write_text("\n".join(lines) + "\n")

    def run_command(self, *arguments: object) -> None:
        subprocess.run(self.make_command(*arguments), check=True, stdout=subprocess.DEVNULL)

    def make_command(self, *arguments: object) -> list[str]:
        return ["fleetbrain", "--config", str(self.config_path), *map(str, arguments)]

    def get_brain_options(self, brain_id: int) -> list[object]:
        return ["--id", brain_id, "--data-directory", self.directory / f"data/{brain_id}"]

    def start_site(self) -> Path:
        """Starts the brains, and returns the path of an enrolled robot's credentials."""
        for brain_id in BRAIN_IDS:
            self.run_command("bootstrap", *self.get_brain_options(brain_id))
            self.start_brain(brain_id)
        self.client.read_picks()  # Retries until the ledger has a leader.
        self.run_command("robot", "enroll", SITE, 0, "--output-directory", self.directory)
        return self.directory / f"{SITE}-0.toml"

    def start_brain(self, brain_id: int) -> None:
        command = self.make_command("brain", *self.get_brain_options(brain_id),
                                    "--listen-robot", f"{self.host}:{LISTEN_PORT + brain_id}")
        with (self.directory / f"brain-{brain_id}.log").open("ab") as log:
            self.brains[brain_id] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command], stdout=log, stderr=log)

    def kill_brain(self, brain_id: int) -> None:
        with self.brains.pop(brain_id) as process:
            process.kill()

    def set_link_up(self, is_up: bool) -> None:
        self.relay.connection.send(is_up)

    def close(self) -> None:
        for brain_id in list(self.brains):
            self.kill_brain(brain_id)
        self.relay.close()
        self.client.close()
