"""Brains that are attached to Python and openpi policies by configuration alone."""

import json
import os
import re
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

from arm_driver import (
    list_picked_tasks, run_until, run_until_cloud_control, run_until_saved, start_runtime,
    submit_task)
from local_cluster import (
    BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster, start_process, wait_until)
from toy_arm import JOINTS, ToyArm

ClusterFactory = Callable[..., LocalCluster]
Process = subprocess.Popen[bytes]

LEARNED_POLICY_DIRECTORY = SOURCE_DIRECTORY / "examples/learned_policy"
STAND_IN_COMMAND = ["/usr/bin/python3", "-B",
                    str(SOURCE_DIRECTORY / "tests/policy/openpi/openpi_stand_in.py")]
OPENPI_TABLES = """
[policy.openpi]
action_rate_hz = 15
actions = [{joint = "base_y"}, {joint = "base_x"}]
inputs = [{key = "state", joints = ["base_y", "base_x"]},
          {parent = "images", key = "wrist", tensor = "camera", shape = [32, 32, 3]}]
"""


def configure_policy(cluster: LocalCluster, kind: str, tables: str) -> None:
    cluster.edit_config('kind = "simulated"', f'kind = "{kind}"')
    with cluster.config_path.open("a") as file:
        file.write(tables)


@pytest.fixture(scope="module")
def weights_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("model") / "weights.npz"
    records = subprocess.check_output(BINARY_DIRECTORY / "record_demonstrations")
    subprocess.run(["/usr/bin/python3", "-B", LEARNED_POLICY_DIRECTORY / "train.py", path],
                   input=records, check=True, env={"OPENBLAS_NUM_THREADS": "1"})
    return path


@pytest.fixture
def learned_cluster(create_cluster: ClusterFactory, weights_path: Path) -> LocalCluster:
    cluster = create_cluster()
    command = ["/usr/bin/python3", "-B", str(LEARNED_POLICY_DIRECTORY / "learned_policy.py"),
               str(weights_path)]
    configure_policy(cluster, "python", f"[policy.python]\ncommand = {json.dumps(command)}\n")
    cluster.bootstrap_brains()
    cluster.start_brains()
    return cluster


def find_worker_process(cluster: LocalCluster, brain_id: int) -> int:
    """Returns the only child of the supervisor, which is the brain's only child."""
    process_id = cluster.processes[brain_id].pid
    for _ in range(2):
        [process_id] = [int(child) for thread in Path(f"/proc/{process_id}/task").iterdir()
                        for child in (thread / "children").read_text().split()]
    return process_id


def test_learned_model_completes_picks(learned_cluster: LocalCluster) -> None:
    items = {"t1": [1.0, 0.3, 0.5], "t2": [0.8, -0.7, 0.8], "t3": [1.4, 0.1, 0.35]}
    for task_id, item in items.items():
        submit_task(learned_cluster, task_id, {"item": item})
    with start_runtime(learned_cluster) as runtime:
        run_until_saved(ToyArm(runtime), len(items))
    assert sorted(list_picked_tasks(learned_cluster)) == list(items)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_worker_does_not_stall_the_brain(learned_cluster: LocalCluster,
                                                signal_number: int) -> None:
    with start_runtime(learned_cluster) as runtime:
        arm = ToyArm(runtime)
        run_until_cloud_control(arm)
        owner_id = runtime.get_status().owner_id
        os.kill(find_worker_process(learned_cluster, owner_id), signal_number)
        assert learned_cluster.send_request("GET", "/healthz", brain_id=owner_id).status == 200
        run_until(arm, lambda _: runtime.get_status().owner_id != owner_id)
        run_until_cloud_control(arm)
        run_until(arm, lambda _: "policy_failed" in
                  learned_cluster.get_log_path(owner_id).read_text())
    learned_cluster.wait_until_ready()


def configure_openpi(cluster: LocalCluster, keys: str = "") -> None:
    """Brain N uses the port base_port + 100 + N. `keys` are those of [policy.openpi]."""
    configure_policy(cluster, "openpi", OPENPI_TABLES + keys + "".join(
        f'[[policy.joints]]\nname = "{joint.name}"\ntype = "{joint.type.name}"\n' + "".join(
            f"{key} = {getattr(joint, key)}\n"
            for key in ("min_position", "max_position", "max_velocity", "max_acceleration"))
        for joint in JOINTS))
    for brain_id in range(cluster.brain_count):
        port = cluster.base_port + 100 + brain_id
        line = f'api_address = "{cluster.get_api_address(brain_id)}"'
        cluster.edit_config(line, f'{line}\nopenpi_servers = ["ws://{cluster.host}:{port}"]')


@pytest.fixture
def openpi_cluster(create_cluster: ClusterFactory) -> Iterator[tuple[LocalCluster, list[Process]]]:
    cluster = create_cluster()
    configure_openpi(cluster)
    servers = [start_process([*STAND_IN_COMMAND, cluster.host, cluster.base_port + 100 + brain_id],
                             cluster.directory / "openpi.log")
               for brain_id in range(cluster.brain_count)]
    cluster.bootstrap_brains()
    cluster.start_brains()
    yield cluster, servers
    for server in servers:
        server.kill()
        server.wait()


class CameraArm(ToyArm):
    """The stand-in model moves the base at a speed that grows with the last pixel."""

    def publish_observation(self) -> None:
        self.runtime.set_observation({"camera": np.ones((32, 32, 3), np.uint8)})


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_dead_or_slow_openpi_server_becomes_a_failover(
        openpi_cluster: tuple[LocalCluster, list[Process]], signal_number: int) -> None:
    cluster, servers = openpi_cluster
    submit_task(cluster, "t1", {"prompt": "pick up the cup"})
    with start_runtime(cluster) as runtime:
        arm = CameraArm(runtime)
        output = run_until(arm, lambda tick: tick.positions[0] > 0.02)
        owner_id = runtime.get_status().owner_id
        servers[owner_id].send_signal(signal_number)
        position = run_until(arm, lambda tick: tick.epoch > output.epoch).positions[0]
        run_until(arm, lambda tick: tick.positions[0] > position + 0.02)
        wait_until(lambda: re.search(
            r"^fleetbrain_go_local_total\S* [1-9]",
            cluster.send_request("GET", "/metrics", brain_id=owner_id).text, re.MULTILINE))
        # A probe reply reports a stalled policy, so the robot can leave before that go_local.
        if signal_number == signal.SIGKILL:
            assert runtime.get_status().counters.go_local_count > 0
        assert arm.positions[2:] == pytest.approx([0, 1, -2, 0.08])


def test_reload_refuses_another_mapping(openpi_cluster: tuple[LocalCluster, list[Process]]) -> None:
    cluster, _ = openpi_cluster
    cluster.edit_config("action_rate_hz = 15", "action_rate_hz = 30")
    assert "needs a restart" in cluster.send_request("POST", "/v1/brain/reload").text


def test_rollout_replaces_openpi_servers_that_keep_sessions(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(brain_count=2)
    command = [*STAND_IN_COMMAND, "--sessions", "omni", cluster.host, "{port}"]
    configure_openpi(cluster, f"max_sessions = 2\ncommand = {json.dumps(command)}\n")
    cluster.edit_config('kind = "openpi"', f"""kind = "openpi"
version = "forward"
versions.backward.openpi.command = {json.dumps([*command, "--gain=-1"])}
versions.broken.openpi.command = ["false"]
""")
    cluster.bootstrap_brains()
    cluster.start_brains()
    options = ["--stages", 100, "--stage-duration", 0, "--min-attempts", 0, "--wait"]
    wait_until(lambda: sum(entry["brains"] for entry in
                           cluster.run_json_command("model", "status")[0]["versions"]) == 2)
    result = cluster.run_command("model", "rollout", "broken", *options, expected_status=1)
    assert "its command did not start a server" in result.stderr
    cluster.run_command("model", "rollout", "backward", *options)
    submit_task(cluster, "t1", {"prompt": "pick up the cup"})
    with start_runtime(cluster) as runtime:
        run_until(CameraArm(runtime), lambda tick: tick.positions[0] < -0.02)
