"""Three real brain processes on a loopback address, which serve sorting_policy.py."""

import dataclasses
import itertools
import json
import random
import re
import subprocess
import sys
from pathlib import Path

from arm_model import CAMERA_NAMES, IMAGE_SHAPE, JOINTS
from child_process import ChildProcess
from fleetbrain.client import Client
from link_relay import Link, relay_packets
from openpi_server import IDLE_PROMPT, serve_openpi
from sorting_policy import STEP_S

BRAIN_IDS = range(3)
BASE_PORT = 7400  # Each brain has three ports from here: robot, peer and API.
LISTEN_PORT = 7410  # Each brain receives the relayed packets on one port from here.
OPENPI_PORT = 7420  # Each worker's server has one port from here.
SITE = "main"


@dataclasses.dataclass(frozen=True)
class PolicyOptions:
    kind: str = "python"  # Or "openpi".
    inference_time_s: float = 0
    worker_count: int = 1  # Of each brain.
    idle: str | None = None  # None selects the default of `kind`.


def format_table(header: str, **values: object) -> str:
    return "".join([f"{header}\n", *(f"{key} = {json.dumps(values[key])}\n" for key in values)])


def format_policy_tables(policy: PolicyOptions) -> str:
    tables = [format_table("[[policy.joints]]", **dataclasses.asdict(joint)) for joint in JOINTS]
    if policy.kind == "python":
        program = str(Path(__file__).resolve().with_name("sorting_policy.py"))
        command = [sys.executable, program, str(policy.inference_time_s)]
        return "".join([*tables, format_table("[policy.python]", command=command)])
    header = "[[policy.openpi.inputs]]"
    return "".join([
        *tables, format_table("[policy.openpi]", action_rate_hz=1 / STEP_S, prompt=IDLE_PROMPT),
        format_table(header, key="state", joints=[joint.name for joint in JOINTS]),
        format_table(header, key="is_holding", tensor="is_holding", shape=[1], type="bool"),
        *(format_table(header, key=name, tensor=name, shape=IMAGE_SHAPE) for name in CAMERA_NAMES)])


class Cluster:
    def __init__(self, directory: Path, link: Link = Link(),
                 policy: PolicyOptions = PolicyOptions()) -> None:
        self.directory = directory
        self.config_path = directory / "fleetbrain.toml"
        # All of 127.0.0.0/8 is local, so concurrent runs do not compete for ports.
        self.host = "127." + ".".join(str(random.randint(2, 254)) for _ in range(3))
        self.brains: dict[int, subprocess.Popen[bytes]] = {}
        self.write_config(policy)
        self.api_urls = [f"http://{self.host}:{BASE_PORT + 3 * brain_id + 2}"
                         for brain_id in BRAIN_IDS]
        self.token = (directory / "secrets/admin.token").read_text().strip()
        self.client = Client(self.api_urls, self.token, SITE)
        self.relay = ChildProcess(relay_packets, {
            (self.host, BASE_PORT + 3 * brain_id): (self.host, LISTEN_PORT + brain_id)
            for brain_id in BRAIN_IDS}, link)
        self.openpi_server = None
        if policy.kind == "openpi":
            ports = range(OPENPI_PORT, OPENPI_PORT + len(BRAIN_IDS) * policy.worker_count)
            self.openpi_server = ChildProcess(serve_openpi, self.host, ports,
                                              policy.inference_time_s)
            self.openpi_server.connection.recv()

    def write_config(self, policy: PolicyOptions) -> None:
        self.run_command("init", self.directory, "--base-port", BASE_PORT,
                         "--hosts", ",".join(self.host for _ in BRAIN_IDS))
        urls = (f"ws://{self.host}:{port}" for port in itertools.count(OPENPI_PORT))

        def format_workers(_: re.Match[str]) -> str:
            servers = json.dumps(list(itertools.islice(urls, policy.worker_count)))
            return (f"workers = {policy.worker_count}" +
                    (f"\nopenpi_servers = {servers}" if policy.kind == "openpi" else ""))

        text = re.sub(r"(?m)^workers = .*", format_workers, self.config_path.read_text())
        keys = f'kind = "{policy.kind}"' + (f'\nidle = "{policy.idle}"' if policy.idle else "")
        text = re.sub(r'kind = "simulated".*\nmax_batch = .*', keys, text)
        self.config_path.write_text(text + format_policy_tables(policy))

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

    def read_uplink_bytes(self) -> int:
        self.relay.connection.send(None)
        return int(self.relay.connection.recv()[0])

    def close(self) -> None:
        for brain_id in list(self.brains):
            self.kill_brain(brain_id)
        self.relay.close()
        if self.openpi_server:
            self.openpi_server.close()
        self.client.close()
