"""Rolls a model version out and back while an arm with a released SDK picks."""

import itertools
import sys
from collections.abc import Callable

import pytest

from local_cluster import SOURCE_DIRECTORY, LocalCluster, wait_until
from releases import RELEASES, Release, run_arm

# Holds the arm's position, so that its task stays open, and logs the task and the version.
POLICY_SOURCE = f"""
import sys
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
from fleetbrain.policy import Chunk, serve_policy

def compute_chunks(batch):
    with open("calls.log", "a") as log:
        log.writelines(f"{{entry.task.id}} {{sys.argv[1]}}\\n" for entry in batch if entry.task)
    return [Chunk(entry.committed_positions[-1:], step_s=0.05) for entry in batch]

serve_policy(compute_chunks)
"""


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.version)
def test_arm_changes_its_version_between_tasks(create_cluster: Callable[..., LocalCluster],
                                               release: Release) -> None:
    cluster = create_cluster(brain_count=1)
    (cluster.directory / "policy.py").write_text(POLICY_SOURCE)
    with cluster.config_path.open("a") as file:
        for version in ("v1", "v2"):
            file.write(f'\n[policy.versions.{version}]\nkind = "python"\n'
                       f'python.command = ["{sys.executable}", "-B", "policy.py", "{version}"]\n')
    cluster.bootstrap_brains()
    cluster.start_brains()
    cluster.run_command("robot", "enroll", "north", 0, "--output-directory", cluster.directory)
    log_path = cluster.directory / "calls.log"
    log_path.touch()

    def wait_for_calls(task_id: str) -> None:
        count = log_path.read_text().count(task_id)
        wait_until(lambda: log_path.read_text().count(task_id) > count + 40)

    def roll_out(version: str) -> None:
        cluster.run_command("model", "rollout", version, "--stage-duration", 0, "--min-attempts", 0,
                            "--max-slowdown", 1_000_000, "--wait")

    def replace_task(old_id: str, new_id: str) -> None:
        wait_for_calls(old_id)
        cluster.run_command("task", "cancel", "north", old_id)
        cluster.run_command("task", "submit", "north", new_id)
        wait_for_calls(new_id)

    with run_arm(cluster, 0, release, release.directory):
        cluster.run_command("model", "rollout", "v1", "--stage-duration", 0)
        wait_until(lambda: "no robot here can be a canary"
                   in cluster.run_command("model", "status").stdout)
        cluster.run_command("model", "rollback")
        roll_out("v1")
        cluster.run_command("task", "submit", "north", "task-a")
        wait_for_calls("task-a")
        roll_out("v2")
        replace_task("task-a", "task-b")
        cluster.run_command("model", "rollback", "--wait")
        replace_task("task-b", "task-c")
        calls = [line for line in log_path.read_text().splitlines() if line.startswith("task-")]
        assert [call for call, _ in itertools.groupby(calls)] == [
            "task-a v1", "task-b v2", "task-c v1"]

        cluster.run_command("task", "cancel", "north", "task-c")
        roll_out("default")
        cluster.run_command("task", "submit", "north", "last")
        wait_until(lambda: cluster.run_json_command("task", "show", "north", "last")["state"]
                   == "picked")
