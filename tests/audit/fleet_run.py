#!/usr/bin/python3
"""The fleet mode: the audit's own arms, policy and client, on a cluster that it starts and breaks.

As a program it runs one part, for a cluster on several machines; see docs/audit.md.
"""

import argparse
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

from api_client import Api, load_api
from cluster import BINARY_DIRECTORY, Cluster, get_binary_directory, run_fleetbrain
from fleet_client import FleetClient
from fleet_plan import RELEASES, Plan, configure_cluster, load_plan
from recording_client import record_calls


class ArmProcesses:
    """One process for each group of the plan. The caller must call kill_groups at the end."""

    def __init__(self, plan_path: Path, cluster_directory: Path, disk_directory: Path,
                 output: Path) -> None:
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._plan_path, self._disk_directory, self._output = plan_path, disk_directory, output
        self._plan = load_plan(plan_path)
        if not disk_directory.exists():
            disk_directory.mkdir(parents=True)
            for site, count in self._plan.count_robots().items():
                run_fleetbrain(cluster_directory / "fleetbrain.toml", "robot", "enroll", site,
                               f"0-{count - 1}", "--output-directory", disk_directory,
                               release=RELEASES[0] if self._plan.is_mixed else "")
            os.sync()

    def start_groups(self) -> None:
        for index, group in enumerate(self._plan.arms):
            if index not in self.processes:
                self.processes[index] = subprocess.Popen(
                    [sys.executable, "-B", Path(__file__).with_name("fleet_arms.py"),
                     self._plan_path, str(index), self._disk_directory, self._output],
                    env=os.environ | {
                        "FLEETBRAIN_BINARY_DIRECTORY": str(get_binary_directory(group.release))})

    def kill_groups(self, *indices: int) -> None:
        """Kills every group unless `indices` names some."""
        for index in indices or list(self.processes):
            process = self.processes.pop(index)
            process.kill()
            process.wait()


@contextmanager
def run_clients(api: Api, plan_path: Path, output: Path, seed: int) -> Iterator[None]:
    """After the block, waits until no task is open, and makes the final read."""
    plan = load_plan(plan_path)
    shutil.copy(plan_path, output / "plan.toml")
    clients = [FleetClient(api, site, plan) for site in plan.count_robots()]
    with record_calls(clients, output, seed, plan.duration_s):
        yield
        for client in clients:
            client.wait_for_drain()


class FaultInjector:
    """Applies one fault after another. Each method returns once every brain is ready again."""

    def __init__(self, cluster: Cluster, arms: ArmProcesses, plan: Plan, seed: int) -> None:
        self._cluster, self._arms, self._plan = cluster, arms, plan
        self._generator = random.Random(seed)
        self._brains = list(cluster.processes)
        self._backup_path = cluster.directory / "fleet.backup"

    def run_faults(self, deadline: float) -> None:
        faults = [self._kill_leader, self._erase_disk, self._pause_brain, self._drain_brain,
                  self._kill_all_brains, self._kill_arms, self._pause_arms]
        while time.monotonic() < deadline:
            self._generator.shuffle(faults)
            if self._plan.restored_site:
                self._cluster.run_command("ledger", "backup", self._plan.restored_site,
                                          self._backup_path)
            for fault in faults:
                if time.monotonic() < deadline:
                    self._sleep_randomly()
                    fault()
            if self._plan.restored_site:
                self._restore_site()
        if self._plan.is_mixed:
            for brain in self._brains:
                self._cluster.releases[brain] = ""
                self._cluster.stop_brain(brain, signal.SIGTERM)
                self._cluster.start_brains(*self._brains)

    def _sleep_randomly(self) -> None:
        time.sleep(self._generator.uniform(0.5, 3))

    def _draw_leader(self) -> int:
        return self._cluster.find_leader(self._generator.choice(list(self._plan.count_robots())))

    def _restart_brains(self) -> None:
        """In a mixed cluster, a brain returns with any release. Each site's first replica stays on
        the oldest, so that the site's ledger version lets every release be a member."""
        cluster = self._cluster
        oldest = {cluster.get_site(site)["replicas"][0] for site in self._plan.count_robots()}
        for brain in self._brains if self._plan.is_mixed else ():
            if brain not in cluster.processes and brain not in oldest:
                cluster.releases[brain] = self._generator.choice([*RELEASES, "", ""])
        self._sleep_randomly()
        cluster.start_brains(*self._brains)

    def _kill_leader(self) -> None:
        self._cluster.stop_brain(self._draw_leader())
        self._restart_brains()

    def _erase_disk(self) -> None:
        self._cluster.stop_brain(brain := self._draw_leader())
        shutil.rmtree(self._cluster.get_data_directory(brain))
        self._restart_brains()

    def _pause_brain(self) -> None:
        with self._cluster.pause_brains({self._draw_leader()}):
            self._sleep_randomly()

    def _drain_brain(self) -> None:
        self._cluster.stop_brain(self._generator.choice(self._brains), signal.SIGTERM)
        self._restart_brains()

    def _kill_all_brains(self) -> None:
        self._cluster.kill_brains()
        self._restart_brains()

    def _kill_arms(self) -> None:
        self._arms.kill_groups(*self._generator.sample(sorted(self._arms.processes), 2))
        self._sleep_randomly()
        self._arms.start_groups()

    def _pause_arms(self) -> None:
        process = self._arms.processes[self._generator.choice(sorted(self._arms.processes))]
        process.send_signal(signal.SIGSTOP)
        time.sleep(self._generator.uniform(0.1, 7))
        process.send_signal(signal.SIGCONT)

    def _restore_site(self) -> None:
        replicas = self._cluster.get_site(self._plan.restored_site)["replicas"]
        for brain in replicas:
            self._cluster.stop_brain(brain)
        self._cluster.restore_backup(self._plan.restored_site, self._backup_path, replicas)
        self._backup_path.unlink()


def run_fleet(plan_path: Path, output: Path, seed: int) -> None:
    plan = load_plan(plan_path)
    output.mkdir(parents=True)
    cluster = Cluster(output / "cluster", len(plan.brain_pools), plan.count_robots(),
                      RELEASES[0] if plan.is_mixed else "")
    configure_cluster(cluster.config_path, plan)
    cluster.environment["AUDIT_OUTPUT_DIRECTORY"] = str(output.resolve())
    arms = None
    try:
        cluster.start_brains(*range(len(plan.brain_pools)))
        arms = ArmProcesses(plan_path, cluster.directory, output / "disks", output)
        deadline = time.monotonic() + plan.duration_s
        with run_clients(cluster.api, plan_path, output, seed):
            arms.start_groups()
            time.sleep(plan.isolation_s)
            FaultInjector(cluster, arms, plan, seed).run_faults(deadline)
    finally:
        cluster.kill_brains()
        if arms:
            arms.kill_groups()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["configure", "arms", "client"])
    parser.add_argument("plan", type=Path)
    parser.add_argument("cluster", type=Path, help="the directory of `fleetbrain init`")
    parser.add_argument("--output", type=Path, default=Path())
    parser.add_argument("--disks", type=Path, default=Path("disks"), help="for the arms' journals")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    arguments = parser.parse_args()
    if arguments.part == "configure":
        configure_cluster(arguments.cluster / "fleetbrain.toml", load_plan(arguments.plan))
        return
    print(f"running part={arguments.part} of {BINARY_DIRECTORY} with seed={arguments.seed} "
          "until SIGINT or SIGTERM", flush=True)
    stop_signals = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, stop_signals)
    if arguments.part == "arms":
        arms = ArmProcesses(arguments.plan, arguments.cluster, arguments.disks, arguments.output)
        arms.start_groups()
        signal.sigwait(stop_signals)
        arms.kill_groups()
    else:
        with run_clients(load_api(arguments.cluster), arguments.plan, arguments.output,
                         arguments.seed):
            signal.sigwait(stop_signals)


if __name__ == "__main__":
    main()
