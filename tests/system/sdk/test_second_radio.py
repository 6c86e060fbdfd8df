"""An arm with two veth interfaces, in network namespaces of the test's own.

The brains are in the test's namespace, and the arm is a child process in another.
"""

import ctypes
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from arm_driver import enroll_robot, list_picked_tasks, submit_task
from fleetbrain.robot import NetworkInterface, RobotRuntime
from local_cluster import BINARY_DIRECTORY, LocalCluster, read_example, start_process, wait_until
from toy_arm import JOINTS, ToyArm

BRAIN_ADDRESS = "192.0.2.1"
CLONE_NEWNET = 0x40000000
# A token bucket that is smaller than any packet drops all of them, and the carrier stays up.
SILENT_QUEUE = "root tbf rate 1kbit burst 20 limit 1"


def run_arm(credentials_path: str, journal_path: str, status_path: Path) -> None:
    """Picks with the runtime of the guide's example, and writes its status every 20 ticks."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    variables: dict[str, Any] = {"joints": JOINTS, "credentials_path": credentials_path,
                                 "journal_path": journal_path}
    exec(read_example("second_radio.md", "python"), variables)
    arm = ToyArm(variables["runtime"])
    while True:
        for _ in range(20):
            arm.run_tick()
        status = arm.runtime.get_status()
        status_path.with_suffix(".new").write_text(json.dumps({
            "state": status.state.name, "refusal": status.refusal, "owner": status.owner_id,
            "fallback_ticks": status.fallback_tick_count,
            "owner_changes": status.counters.owner_change_count,
            **{interface.name: {"state": interface.state.name, "error": interface.error,
                                "bytes": interface.byte_count}
               for interface in status.interfaces}}))
        status_path.with_suffix(".new").replace(status_path)


class TwoRadioArm:
    def __init__(self, cluster: LocalCluster, process_id: int) -> None:
        self.cluster = cluster
        self.process_id = process_id
        self.task_ids: list[str] = []

    def get_status(self) -> Any:
        return json.loads((self.cluster.directory / "status.json").read_text())

    def run_command(self, command: str, is_on_arm: bool = False) -> None:
        prefix = ["nsenter", "--net", "--target", str(self.process_id)] if is_on_arm else []
        subprocess.run([*prefix, *command.split()], check=True)

    def add_device(self, name: str, subnet: int) -> None:
        """The arm gets 192.0.2.{subnet + 2}/30, and a route whose metric is `subnet`."""
        self.run_command(f"ip link add {name}-peer type veth peer name {name} "
                         f"netns {self.process_id}")
        self.run_command(f"ip address add 192.0.2.{subnet + 1}/30 dev {name}-peer")
        self.run_command(f"ip link set {name}-peer up")
        for command in (f"sysctl -qw net.ipv4.conf.{name}.rp_filter=2",
                        f"ip address add 192.0.2.{subnet + 2}/30 dev {name}",
                        f"ip link set {name} up",
                        f"ip route add 192.0.2.0/24 via 192.0.2.{subnet + 1} metric {subnet}"):
            self.run_command(command, is_on_arm=True)

    def set_silent(self, name: str, is_silent: bool) -> None:
        action, queue = ("add", SILENT_QUEUE) if is_silent else ("delete", "root")
        self.run_command(f"tc qdisc {action} dev {name}-peer {queue}")
        self.run_command(f"tc qdisc {action} dev {name} {queue}", is_on_arm=True)

    def check_pick(self, interface_name: str) -> None:
        """Waits until the arm uses that interface, and has it pick one task."""
        wait_until(lambda: self.get_status()[interface_name]["state"] == "ACTIVE")
        self.task_ids.append(f"task-{len(self.task_ids)}")
        submit_task(self.cluster, self.task_ids[-1])
        wait_until(lambda: list_picked_tasks(self.cluster) == self.task_ids)
        print(interface_name, self.get_status(), flush=True)


@contextmanager
def start_arm(directory: Path, binary_directory: Path) -> Iterator[TwoRadioArm]:
    cluster = LocalCluster(directory, binary_directory=binary_directory)
    cluster.config_path.write_text("".join(
        line if "api" in line else line.replace(cluster.host, BRAIN_ADDRESS)
        for line in cluster.config_path.read_text().splitlines(keepends=True)))
    cluster.bootstrap_brains()
    try:
        cluster.start_brains()
        with start_process([sys.executable, "-B", __file__, "arm", *enroll_robot(cluster),
                            directory / "status.json"], directory / "arm.log") as process:
            try:
                yield TwoRadioArm(cluster, process.pid)
            finally:
                process.kill()
                print((directory / "arm.log").read_text())
    finally:
        cluster.stop_brains()


def check_reported_backup(cluster: LocalCluster) -> None:
    expected = {"name": "wwan0", "backup": True, "metered": True, "unprotected": True}
    wait_until(
        lambda: cluster.run_json_command("robot", "show", "north", 0)["interface"] == expected)
    assert "wwan0, backup, metered" in cluster.run_command("robot", "list", "north").stdout
    for line in ('fleetbrain_access_point_backup_robots{site="north",access_point=""} 1',
                 'fleetbrain_site_bypassed_access_points{site="north"} 1'):
        wait_until(lambda: line in
                   cluster.send_request("GET", "/metrics", brain_id=cluster.find_leader()).text)


def check_two_interfaces(directory: Path, binary_directory: Path) -> None:
    with start_arm(directory, binary_directory) as arm:
        assert wait_until(arm.get_status)["refusal"] == (
            "interfaces: wlan0: the device does not exist; wwan0: the device does not exist")
        arm.add_device("wwan0", subnet=128)
        arm.check_pick("wwan0")  # The boot has found the second interface.
        arm.add_device("wlan0", subnet=64)
        arm.check_pick("wlan0")

        arm.set_silent("wlan0", True)
        arm.check_pick("wwan0")
        status = arm.get_status()
        assert (status["wlan0"]["state"], status["wlan0"]["error"]) == ("SILENT", "")
        if binary_directory == BINARY_DIRECTORY:
            check_reported_backup(arm.cluster)
        arm.cluster.stop_brain(status["owner"])
        arm.check_pick("wwan0")
        arm.set_silent("wlan0", False)
        arm.check_pick("wlan0")

        arm.run_command("ip link delete wlan0-peer")
        arm.check_pick("wwan0")
        arm.add_device("wlan0", subnet=32)  # With another index and another address.
        arm.check_pick("wlan0")


def run_in_namespace(*arguments: object) -> "subprocess.CompletedProcess[str]":
    script = f'ip link set lo up && ip address add {BRAIN_ADDRESS}/32 dev lo && exec "$@"'
    return subprocess.run(
        ["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh", *map(str, arguments)],
        env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"}, capture_output=True,
        text=True, timeout=300)


def run_isolated_check(directory: Path, binary_directory: Path) -> None:
    result = run_in_namespace(sys.executable, "-B", __file__, "check", directory, binary_directory)
    print(result.stdout)
    assert result.returncode == 0, result.stderr


def test_arm_picks_through_whichever_interface_works(tmp_path: Path) -> None:
    if (result := run_in_namespace("ip", "link", "add", "type", "veth")).returncode != 0:
        pytest.skip(f"this host cannot shape a network namespace: {result.stderr}")
    run_isolated_check(tmp_path, BINARY_DIRECTORY)


@pytest.mark.parametrize(("interfaces", "message"), [
    (["wlan0", "wlan0"], "listed twice"),
    (["192.0.2.7"], "name of a network device"),
    (["wlan0 wwan0"], "name of a network device"),
    (["a", "b", "c", "d", "e"], "at most 4"),
    ([NetworkInterface("wwan0", budget_bytes_per_day=10**9)], "is_metered is false"),
    ([NetworkInterface("wwan0", is_metered=True, budget_bytes_per_day=500)], "at least 100000"),
])
def test_bad_interfaces_are_refused(tmp_path: Path, interfaces: list[Any], message: str) -> None:
    with pytest.raises(ValueError, match=message):
        RobotRuntime(JOINTS, tmp_path / "credentials", tmp_path / "journal", interfaces=interfaces)


if __name__ == "__main__":
    if sys.argv[1] == "arm":
        run_arm(sys.argv[2], sys.argv[3], Path(sys.argv[4]))
    elif sys.argv[1] == "isolate":  # For the test with the brains of a release.
        run_isolated_check(Path(sys.argv[2]), Path(sys.argv[3]))
    else:
        check_two_interfaces(Path(sys.argv[2]), Path(sys.argv[3]))
