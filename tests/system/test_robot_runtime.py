"""The threaded robot runtime as a native program, so that sanitizer builds cover it."""

import subprocess

from local_cluster import BINARY_DIRECTORY, TIMEOUT_S, LocalCluster, wait_until


def test_control_loop_saves_a_pick_and_journals_it(cluster: LocalCluster) -> None:
    cluster.run_command("robot", "enroll", "north", 0, "--output-directory", cluster.directory)
    cluster.run_command("task", "submit", "north", "task-1")
    journal_path = cluster.directory / "journal"
    subprocess.run([BINARY_DIRECTORY / "control_loop", cluster.directory / "north-0.toml",
                    journal_path], check=True, timeout=TIMEOUT_S)
    assert b"task-1" in journal_path.read_bytes()
    wait_until(lambda: cluster.send_request("GET", "/v1/sites/north/tasks/task-1")
               .parse_json().get("state") == "picked")
