#!/usr/bin/python3
"""Runs camera arms, a Python policy, a client and an operator, through an upgrade and then faults.

It must be the first process of new network and PID namespaces; see run_audit.run_fleet.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from api_client import wait_until
from cluster import BINARY_DIRECTORY, Cluster
from history import read_time_ns
from network import NETWORK, Namespace, start_router
from operator_checks import get_rollouts
from recording_client import record_calls
from recording_operator import PURGED_SITE, VERSION_COUNT, SiteOperator, record_operations

AUDIT_DIRECTORY = Path(__file__).resolve().parent
CLIENT_SITE = "dock"
SITES = [CLIENT_SITE, PURGED_SITE]
LISTED_BRAINS = range(4)
# Tasks expire after one day, so a leader can purge those that one with an earlier clock has closed.
CLOCK_OFFSETS = ["-2d", "+0d", "+2d"]


def make_policy_command(script_path: Path, version_number: int) -> str:
    return json.dumps(["/usr/bin/python3", "-B", str(script_path), str(version_number)])


def configure_policy(config_path: Path, script_path: Path) -> None:
    """Sets only keys that release 0.4.0 has."""
    config_path.write_text(
        config_path.read_text().replace('kind = "simulated"', 'kind = "python"')
        .replace("max_batch = 8", "max_batch = 4").replace("[tasks]", "[tasks]\nretention_days = 1")
        + f"\n[policy.python]\ncommand = {make_policy_command(script_path, 1)}\n")


def declare_versions(config_path: Path, script_path: Path) -> None:
    config_path.write_text(
        config_path.read_text().replace("[policy]", '[policy]\nversion = "v1"') + "".join(
            f"[policy.versions.v{number}]\n"
            f"python.command = {make_policy_command(script_path, number)}\n"
            for number in range(2, VERSION_COUNT + 1)))


def make_environment(binary_directory: Path, clock_offset: str | None = None) -> dict[str, str]:
    environment = os.environ | {"PYTHONPATH": str(binary_directory.parent / "python"),
                                "OPENBLAS_NUM_THREADS": "1"}
    if clock_offset:
        environment |= {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME": clock_offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    return environment


class Fleet:
    """Its processes end with the PID namespace."""

    def __init__(self, output: Path, seed: int, arms_per_site: int, first_release: Path) -> None:
        self.generator = random.Random(seed)
        self.output = output
        self.clock_offsets = CLOCK_OFFSETS
        start_router(len(LISTED_BRAINS))
        self.robot_network = Namespace({"wlan0": 16, "wwan0": 20})
        self.cloud_network = Namespace({"wan0": 24})
        self.cluster = Cluster(output / "cluster", len(LISTED_BRAINS),
                               dict.fromkeys(SITES, arms_per_site), first_release, NETWORK)
        configure_policy(self.cluster.config_path, AUDIT_DIRECTORY / "tagging_policy.py")
        if first_release == BINARY_DIRECTORY:
            declare_versions(self.cluster.config_path, AUDIT_DIRECTORY / "tagging_policy.py")
        self.cluster.environment = make_environment(first_release, CLOCK_OFFSETS[0])
        self.cluster.start_brains(*LISTED_BRAINS)
        self.joined_brains: list[subprocess.Popen[bytes]] = []
        self.arms: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        for site in SITES:
            for robot in range(arms_per_site):
                self.cluster.enroll_robot(site, robot)
                # Old brains get new arms, and new brains old arms.
                self.start_arm(site, robot, first_release if robot % 2 else BINARY_DIRECTORY)

    def start_process(self, name: str, namespace: Namespace, binary_directory: Path,
                      *command: object) -> "subprocess.Popen[bytes]":
        with (self.output / f"{name}.log").open("ab") as log:
            return subprocess.Popen([*namespace.prefix, *map(str, command)], stdout=log, stderr=log,
                                    env=make_environment(binary_directory))

    def start_arm(self, site: str, robot: int, binary_directory: Path = BINARY_DIRECTORY) -> None:
        """Kills the arm first if it runs."""
        if arm := self.arms.get((site, robot)):
            arm.kill()
            arm.wait()
        name = f"{site}-{robot}"
        self.arms[site, robot] = self.start_process(
            f"arm-{name}", self.robot_network, binary_directory, sys.executable, "-B",
            AUDIT_DIRECTORY / "camera_arm.py", "--interfaces", "wlan0", "wwan0",
            "--credentials", self.cluster.directory / f"{name}.toml",
            "--journal", self.output / f"journal-{name}", "--robot-id", robot,
            "--record", self.output / f"arm-{name}.jsonl",
            "--site-id", self.cluster.get_site(site)["id"])

    def join_brain(self) -> None:
        self.joined_brains.append(self.start_process(
            "joined-brains", self.cloud_network, BINARY_DIRECTORY, BINARY_DIRECTORY / "fleetbrain",
            "brain", "--config", self.cluster.config_path, "--zone", "cloud", "--join",
            ",".join(f"{NETWORK}.{brain + 1}" for brain in LISTED_BRAINS)))

    def start_brains(self, *brains: int) -> None:
        for brain in brains:
            self.cluster.environment = make_environment(BINARY_DIRECTORY,
                                                        self.generator.choice(self.clock_offsets))
            self.cluster.spawn_brain(brain)
        self.cluster.start_brains(*brains)

    @contextmanager
    def record_fault(self, kind: str, suspends_p4: bool = False) -> Iterator[None]:
        start_ns = read_time_ns()
        yield
        with (self.output / "faults.jsonl").open("a") as file:
            print(json.dumps({"kind": kind, "start_ns": start_ns, "end_ns": read_time_ns(),
                              "suspends_p4": suspends_p4}), file=file)

    def wait_random_time(self, max_duration_s: float) -> None:
        time.sleep(self.generator.uniform(0.2, 1) * max_duration_s)

    def upgrade_release(self) -> None:
        """Upgrades one brain at a time, with a crash in the mixed state, and then the arms."""
        self.cluster.binary_directory = BINARY_DIRECTORY
        for count, brain in enumerate(self.generator.sample(LISTED_BRAINS, len(LISTED_BRAINS))):
            self.wait_random_time(8)
            with self.record_fault("upgrade"):
                wait_until(lambda: self.cluster.can_restart(brain), f"check-restart {brain}")
                self.cluster.stop_brain(brain, signal.SIGTERM if count % 2 else signal.SIGKILL)
                self.start_brains(brain)
        declare_versions(self.cluster.config_path, AUDIT_DIRECTORY / "tagging_policy.py")
        self.cluster.run_command("config", "reload")
        for site, robot in [key for key in self.arms if key[1] % 2]:
            self.wait_random_time(1)
            self.start_arm(site, robot)

    def kill_leader(self) -> None:
        leader = self.cluster.find_leader(self.generator.choice(SITES))
        self.cluster.stop_brain(leader)
        self.wait_random_time(3)
        self.start_brains(leader)

    def erase_leader_disk(self) -> None:
        """The replica must get the tombstones, takeovers and rollouts from the other members."""
        leader = self.cluster.find_leader(self.generator.choice(SITES))
        wait_until(lambda: self.cluster.can_restart(leader), f"check-restart {leader}")
        self.cluster.stop_brain(leader)
        shutil.rmtree(self.cluster.get_data_directory(leader))
        self.start_brains(leader)

    def pause_leader(self) -> None:
        with self.cluster.pause_brains({self.cluster.find_leader(self.generator.choice(SITES))}):
            self.wait_random_time(4)

    def kill_listed_brains(self) -> None:
        self.cluster.kill_brains()
        self.start_brains(*LISTED_BRAINS)

    def preempt_brain(self) -> None:
        brain = self.joined_brains.pop(0)
        brain.terminate()
        time.sleep(self.generator.choice((0, 0.3, 2)))
        brain.kill()
        brain.wait()
        self.join_brain()

    def cut_wan(self) -> None:
        with self.cloud_network.impair_link("wan0"):
            self.wait_random_time(6)

    def cut_first_radio(self) -> None:
        with self.robot_network.impair_link("wlan0"):
            time.sleep(self.generator.uniform(3, 5))

    def cut_both_radios(self) -> None:
        with self.robot_network.impair_link("wlan0"), self.robot_network.impair_link("wwan0"):
            self.wait_random_time(3)

    def congest_radios(self) -> None:
        """Drops and delays some requests and replies, and with them confirmations of pictures."""
        queue = f"root tbf rate {40 * len(self.arms)}kbit burst 3000 limit 6000"
        with self.robot_network.impair_link("wlan0", queue), \
                self.robot_network.impair_link("wwan0", queue):
            self.wait_random_time(5)

    def restart_arms(self) -> None:
        for site, robot in self.generator.sample(list(self.arms), 2):
            self.start_arm(site, robot)

    def cause_faults(self, max_gap_s: float) -> None:
        """Causes each fault once. The last three suspend P4."""
        faults = [self.kill_leader, self.erase_leader_disk, self.pause_leader, self.preempt_brain,
                  self.cut_wan, self.cut_first_radio, self.restart_arms,
                  self.kill_listed_brains, self.cut_both_radios, self.congest_radios]
        for fault in self.generator.sample(faults, len(faults)):
            self.wait_random_time(max_gap_s)
            with self.record_fault(fault.__name__, fault in faults[-3:]):
                fault()


def wait_for_rollout(operator: SiteOperator) -> None:
    """Waits until a further rollout is complete."""
    def count_rollouts() -> int:
        return len({rollout["id"] for rollout in get_rollouts(operator.calls.copy())
                    if rollout["state"] == "complete"})

    previous_count = count_rollouts()
    wait_until(lambda: count_rollouts() > previous_count, "a complete rollout")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--arms-per-site", type=int, default=12)
    parser.add_argument("--rounds", type=int, default=3, help="of all faults")
    parser.add_argument("--max-gap-s", type=float, default=6, help="between two faults")
    parser.add_argument("--first-release", type=Path, default=BINARY_DIRECTORY,
                        help="the directory of the programs to upgrade from")
    arguments = parser.parse_args()
    output = arguments.output
    output.mkdir(parents=True)
    fleet = Fleet(output, arguments.seed, arguments.arms_per_site, arguments.first_release)
    api = fleet.cluster.api
    with record_operations(api, SITES, output, arguments.seed) as operators, \
            record_calls(api, [CLIENT_SITE], output, arguments.seed, float("inf")):
        if arguments.first_release != BINARY_DIRECTORY:
            fleet.upgrade_release()
        for _ in range(2):
            fleet.join_brain()
        # No fault excuses a change of version in the first rollout.
        wait_for_rollout(operators[0])
        for _ in range(arguments.rounds):
            fleet.cause_faults(arguments.max_gap_s)
        # All leaders must be able to purge what any earlier one has closed.
        fleet.clock_offsets = ["+4d"]
        with fleet.record_fault("kill_listed_brains", suspends_p4=True):
            fleet.kill_listed_brains()
        wait_until(lambda: any(call.kind == "purge" for call in operators[-1].calls[-100:]),
                   "a purge")


if __name__ == "__main__":
    main()
