"""Brains with a Python policy that crashes on some inputs, prints, and starts other processes."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from arm_driver import run_until, run_until_cloud_control, start_runtime
from local_cluster import BINARY_DIRECTORY, LocalCluster, start_process, wait_until
from toy_arm import ToyArm

POLICY = """
import os, subprocess, time
from fleetbrain.policy import Chunk, serve_policy

def compute_chunks(batch):
    if any("crash" in entry.tensors for entry in batch):
        os._exit(139)
    return [Chunk(entry.committed_positions[-1:], 0.1) for entry in batch]

daemon = subprocess.Popen(["sleep", "600"], start_new_session=True)
print(daemon.pid, *os.listdir("secrets"), *os.listdir("data/0"), flush=True)
time.sleep(3)  # Loads the model. A quarantine lasts eight times as long.
serve_policy(compute_chunks)
"""


@pytest.fixture
def cluster(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """Its brains are not started."""
    cluster = create_cluster()
    (cluster.directory / "policy.py").write_text(POLICY)
    cluster.edit_config('kind = "simulated"', 'kind = "python"')
    with cluster.config_path.open("a") as file:
        file.write('[policy.python]\ncommand = ["/usr/bin/python3", "-B", "policy.py"]\n')
    cluster.bootstrap_brains()
    return cluster


def list_events(cluster: LocalCluster, event: str) -> list[Any]:
    """Fails unless every complete line of every running brain's log is JSON."""
    entries = [json.loads(line) for brain_id in cluster.processes
               for line in cluster.get_log_path(brain_id).read_text().split("\n")[:-1]]
    return [entry for entry in entries if entry["event"] == event]


def read_policy_output(cluster: LocalCluster) -> list[str]:
    return str(wait_until(lambda: list_events(cluster, "policy_output"))[0]["text"]).split()


def test_quarantine_shows_its_cause_and_outlives_the_owner(cluster: LocalCluster) -> None:
    cluster.start_brains()
    with start_runtime(cluster) as runtime:
        output = run_until_cloud_control(ToyArm(runtime))
        runtime.set_observation({"crash": np.zeros(1)})

        def is_quarantined() -> bool:
            runtime.compute_command(output.positions, output.velocities)
            response = cluster.send_request("GET", "/v1/sites/north/robots/0")
            return "quarantined" in response.text and "exit status 139" in response.text

        wait_until(is_quarantined)
        wait_until(lambda: len(list_events(cluster, "policy_failed")) >= 2)
        [event] = list_events(cluster, "robot_quarantined")
        assert event["robot_id"] == 0 and "exit status 139" in runtime.get_status().refusal
        assert len(list_events(cluster, "policy_failed")) == 2
        owner_id = runtime.get_status().owner_id
    cluster.run_command("brain", "drain", owner_id)
    with start_runtime(cluster) as runtime:
        run_until(ToyArm(runtime), lambda _: runtime.get_status().owner_id != owner_id and
                  "REASON_QUARANTINED" in runtime.get_status().refusal)

        # A new leader must learn of the quarantine from the new owner.
        restarted_ids = {owner_id, cluster.find_leader()} - {runtime.get_status().owner_id}
        # The drained brain is first, because it is not ready before its restart.
        for brain_id in sorted(restarted_ids, key=lambda brain_id: brain_id != owner_id):
            cluster.stop_brain(brain_id)
            cluster.start_brains()
        [robot] = wait_until(
            lambda: cluster.run_json_command("robot", "list", "north", "--mode", "quarantined"))
        assert "exit status 139" in robot["quarantine_cause"]
        scheduled_end_time = time.monotonic() + robot["quarantine_ends_in_ms"] / 1000
        assert not cluster.run_json_command("robot", "release", "north", 0)["quarantined"]
        run_until_cloud_control(ToyArm(runtime))
        assert time.monotonic() < scheduled_end_time - 1


def test_no_descendant_outlives_a_killed_brain(cluster: LocalCluster) -> None:
    cluster.start_brain(0)
    process_id, *file_names = read_policy_output(cluster)
    assert Path("/proc", process_id).exists() and not file_names
    cluster.processes[0].kill()
    cluster.processes.pop(0).wait()
    wait_until(lambda: not Path("/proc", process_id).exists())


def test_isolated_policy_sees_neither_secrets_nor_data(cluster: LocalCluster) -> None:
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this host allows no user namespaces")
    cluster.processes[0] = start_process(
        [BINARY_DIRECTORY / "fleetbrain", "brain", "--config", cluster.config_path, "--id", 0,
         "--data-directory", cluster.get_data_directory(0), "--isolate-policy"],
        cluster.get_log_path(0))
    assert read_policy_output(cluster)[1:] == []
