"""What a Python policy can read and write, for each way to start its brain."""

import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from local_cluster import BINARY_DIRECTORY, LocalCluster, start_process, wait_until

POLICY = """
import json, os, sys, time

def can_open(path, mode):
    try:
        open(path, mode).close()
        return True
    except OSError:
        return False

brain = f"/proc/{open('brain.pid').read().strip()}"
key = os.path.abspath("secrets/cluster.key")
paths = [key, "data/0/brain_id", f"{brain}/root{key}", f"{brain}/mem", f"/proc/{os.getppid()}/mem"]
print(json.dumps({"reads": [can_open(path, "rb") for path in paths],
                  "writes_key": can_open(key, "r+b"), "writes_log": can_open("policy.log", "w"),
                  "writes_output": can_open("output/log", "w")}), flush=True)
time.sleep(600)
"""
NOBODY_ID = 65534
LAUNCHERS = {
    "own_user": [],
    "other_user": ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups",
                   "--pdeathsig=keep"],
    # The limit applies only inside the new user namespace.
    "no_namespaces": ["unshare", "--map-root-user", "sh", "-c",
                      'echo 0 > /proc/sys/user/max_user_namespaces && exec "$@"', "sh"]}


@pytest.fixture
def cluster() -> Iterator[LocalCluster]:
    """Its directory is outside pytest's, which no other user can enter."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory), brain_count=1)
        (cluster.directory / "policy.py").write_text(POLICY)
        (cluster.directory / "output").mkdir()
        cluster.edit_config('kind = "simulated"', 'kind = "python"')
        with cluster.config_path.open("a") as file:
            file.write('[policy.python]\ncommand = ["/usr/bin/python3", "-B", "policy.py"]\n')
        cluster.bootstrap_brains()
        yield cluster
        for process in cluster.processes.values():
            process.kill()
            process.wait()


def read_report(cluster: LocalCluster, launcher_name: str, *options: str) -> Any:
    launcher = LAUNCHERS[launcher_name]
    if subprocess.run([*launcher, "true"]).returncode != 0:
        pytest.skip(f"this user or host cannot run {launcher[0]}")
    program = BINARY_DIRECTORY / "fleetbrain"
    if launcher_name == "other_user":
        program = Path(shutil.copy(program, cluster.directory))
        for path in [cluster.directory, *cluster.directory.rglob("*")]:
            os.chown(path, NOBODY_ID, NOBODY_ID)
    cluster.processes[0] = start_process(
        [*launcher, "sh", "-c", 'echo $$ > "$0" && exec "$@"', cluster.directory / "brain.pid",
         program, "brain", "--config", cluster.config_path, "--id", 0,
         "--data-directory", cluster.get_data_directory(0), *options], cluster.get_log_path(0))
    log_path = cluster.get_log_path(0)
    lines = wait_until(lambda: [line for line in log_path.read_text().split("\n")[:-1]
                                if "policy_output" in line or "cannot isolate" in line])
    event = json.loads(lines[0])
    if "cannot use Landlock" in event.get("error", ""):
        pytest.skip(event["error"])
    assert event["event"] == "policy_output", event
    return json.loads(event["text"])


@pytest.mark.parametrize("launcher_name", LAUNCHERS)
@pytest.mark.parametrize("options", [[], ["--isolate-policy"]])
def test_policy_reaches_no_secret(cluster: LocalCluster, launcher_name: str,
                                  options: list[str]) -> None:
    report = read_report(cluster, launcher_name, *options)
    assert not any(report["reads"]) and not report["writes_key"] and report["writes_output"]
    probe = [*LAUNCHERS[launcher_name], "unshare", "--map-root-user", "--mount", "true"]
    # Under ThreadSanitizer a forked child has a second thread, so the brain uses Landlock.
    has_namespaces = (subprocess.run(probe).returncode == 0 and
                      b"__tsan_init" not in (BINARY_DIRECTORY / "fleetbrain").read_bytes())
    assert (cluster.directory / "policy.log").exists() == (has_namespaces and not options)


def test_isolation_can_be_disabled(cluster: LocalCluster) -> None:
    report = read_report(cluster, "own_user", "--no-isolate-policy")
    assert all(report["reads"][:3]) and report["writes_key"] and report["writes_log"]
