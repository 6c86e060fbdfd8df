"""Real brain processes on a loopback address, which serve sorting_policy.py."""

import dataclasses
import itertools
import json
import random
import re
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from arm_model import CAMERA_NAMES, IMAGE_SHAPE, SEVEN_AXIS_ARM, Arm
from child_process import ChildProcess
from fleetbrain.client import Client
from link_relay import Link, relay_packets
from openpi_server import IDLE_PROMPT, serve_openpi
from sorting_policy import STEP_S

COMMAND_TIMEOUT_S = 180
BASE_PORT = 7400  # Each brain has three ports from here: robot, peer and API.
LISTEN_PORT = 7450  # Each brain receives the relayed packets on one port from here.
OPENPI_PORT = 7460  # Each worker's server has one port from here.
SITE = "main"


@dataclasses.dataclass(frozen=True)
class PolicyOptions:
    kind: str = "python"  # Or "openpi".
    inference_time_s: float = 0
    worker_count: int = 1  # Of each brain.
    idle: str | None = None  # None selects the default of `kind`.


def format_table(header: str, **values: object) -> str:
    return "".join([f"{header}\n", *(f"{key} = {json.dumps(values[key])}\n" for key in values)])


def get_policy_key(arm: Arm) -> str:
    return "policy" if arm.pool == "default" else f"pools.{arm.pool}.policy"


def make_policy_command(program: str, arm: Arm, argument: object) -> list[str]:
    program_path = Path(__file__).resolve().with_name(program)
    return [sys.executable, str(program_path), arm.pool, str(argument)]


def format_policy_tables(policy: PolicyOptions, arm: Arm) -> str:
    key, joints = get_policy_key(arm), arm.list_joints()
    tables = [format_table(f"[[{key}.joints]]", **dataclasses.asdict(joint)) for joint in joints]
    if policy.kind == "python":
        command = make_policy_command("sorting_policy.py", arm, policy.inference_time_s)
        return "".join([*tables, format_table(f"[{key}.python]", command=command)])
    header = f"[[{key}.openpi.inputs]]"
    return "".join([
        *tables, format_table(f"[{key}.openpi]", action_rate_hz=1 / STEP_S, prompt=IDLE_PROMPT),
        format_table(header, key="state", joints=[joint.name for joint in joints]),
        format_table(header, key="is_holding", tensor="is_holding", shape=[1], type="bool"),
        *(format_table(header, key=name, tensor=name, shape=IMAGE_SHAPE) for name in CAMERA_NAMES)])


class Cluster:
    def __init__(self, directory: Path, link: Link = Link(),
                 policy: PolicyOptions = PolicyOptions(),
                 brain_arms: Sequence[Arm] = (SEVEN_AXIS_ARM,) * 3) -> None:
        """Each element of `brain_arms` adds a brain to that arm's pool."""
        self.brain_arms = dict(enumerate(brain_arms))
        self.arms = list(dict.fromkeys(brain_arms))
        self.directory = directory
        self.config_path = directory / "fleetbrain.toml"
        # All of 127.0.0.0/8 is local, so concurrent runs do not compete for ports.
        self.host = "127." + ".".join(str(random.randint(2, 254)) for _ in range(3))
        self.brains: dict[int, subprocess.Popen[bytes]] = {}
        self.write_config(policy)
        self.api_urls = [f"http://{self.host}:{BASE_PORT + 3 * brain_id + 2}"
                         for brain_id in self.brain_arms]
        self.token = (directory / "secrets/admin.token").read_text().strip()
        self.client = self.create_client()
        self.relay = ChildProcess(relay_packets, {
            (self.host, BASE_PORT + 3 * brain_id): (self.host, LISTEN_PORT + brain_id)
            for brain_id in self.brain_arms}, link)
        self.openpi_server = None
        if policy.kind == "openpi":
            ports = range(OPENPI_PORT, OPENPI_PORT + len(self.brain_arms) * policy.worker_count)
            self.openpi_server = ChildProcess(serve_openpi, self.host, ports,
                                              policy.inference_time_s)
            self.openpi_server.connection.recv()

    def create_client(self) -> Client:
        """Each thread needs a client of its own."""
        return Client(self.api_urls, self.token, SITE)

    def write_config(self, policy: PolicyOptions) -> None:
        self.run_command("init", self.directory, "--base-port", BASE_PORT,
                         "--hosts", ",".join(self.host for _ in self.brain_arms))
        urls = (f"ws://{self.host}:{port}" for port in itertools.count(OPENPI_PORT))
        pools = (arm.pool for arm in self.brain_arms.values())

        def format_workers(_: re.Match[str]) -> str:
            servers = json.dumps(list(itertools.islice(urls, policy.worker_count)))
            return (f'pool = "{next(pools)}"\nworkers = {policy.worker_count}' +
                    (f"\nopenpi_servers = {servers}" if policy.kind == "openpi" else ""))

        text = re.sub(r"(?m)^workers = .*", format_workers, self.config_path.read_text())
        keys = f'kind = "{policy.kind}"' + (f'\nidle = "{policy.idle}"' if policy.idle else "")
        text = re.sub(r"(?m)^max_batch = .*\n", "", text).replace('kind = "simulated"', keys)
        for arm in self.arms:
            if (key := get_policy_key(arm)) != "policy":
                text += f"[{key}]\n{keys}\n"
            text += format_policy_tables(policy, arm)
        self.config_path.write_text(text)

    def declare_version(self, arm: Arm, version: str, program: str, argument: object) -> None:
        key = f"{get_policy_key(arm)}.versions.{version}"
        with self.config_path.open("a") as file:
            file.write(format_table(f"[{key}]", kind="python"))
            file.write(format_table(f"[{key}.python]",
                                    command=make_policy_command(program, arm, argument)))

    def run_command(self, *arguments: object) -> None:
        subprocess.run(self.make_command(*arguments), check=True, stdout=subprocess.DEVNULL,
                       timeout=COMMAND_TIMEOUT_S)

    def make_command(self, *arguments: object) -> list[str]:
        return ["fleetbrain", "--config", str(self.config_path), *map(str, arguments)]

    def get_brain_options(self, brain_id: int) -> list[object]:
        return ["--id", brain_id, "--data-directory", self.directory / f"data/{brain_id}"]

    def start_site(self) -> Path:
        """Starts the brains, enrolls the arms, and returns the first one's credentials path."""
        for brain_id in self.brain_arms:
            self.run_command("bootstrap", *self.get_brain_options(brain_id))
            self.start_brain(brain_id)
        self.client.read_picks()  # Retries until the ledger has a leader.
        for arm in self.arms:
            self.run_command("robot", "enroll", SITE, arm.robot_id,
                             "--output-directory", self.directory)
        return self.get_credentials_path(self.arms[0])

    def get_credentials_path(self, arm: Arm) -> Path:
        return self.directory / f"{SITE}-{arm.robot_id}.toml"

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
        return int(self.relay.connection.recv())

    def close(self) -> None:
        for brain_id in list(self.brains):
            self.kill_brain(brain_id)
        self.relay.close()
        if self.openpi_server:
            self.openpi_server.close()
        self.client.close()
