"""The audit log of a real cluster."""

from pathlib import Path

from local_cluster import LocalCluster, wait_until


def test_actions_are_recorded_and_outlive_the_leader(cluster: LocalCluster, tmp_path: Path) -> None:
    token_path = tmp_path / "token"
    token_path.write_text(cluster.run_command("token", "create", "night", "--role", "admin").stdout)
    cluster.run_command("config", "reload")
    cluster.run_command("task", "submit", "north", "t1")
    reason = "Störung #12 & 50%"
    for arguments in [("task", "cancel", "north", "t1"), ("robot", "disable", "north", 7),
                      ("ledger", "backup", "north", tmp_path / "backup"), ("brain", "drain", 2),
                      ("ledger", "set-members", "north", 0, 1, 2)]:
        cluster.run_command(*arguments, "--token-file", token_path, "--reason", reason)
    expected_entries = {("admin", "brain.reload", str(brain_id), None) for brain_id in range(3)} | {
        ("night", action, target, reason) for action, target in [
            ("task.cancel", "t1"), ("robot.disable", "7"), ("ledger.backup", None),
            ("brain.drain", "2"), ("ledger.change_members", None)]}
    wait_until(lambda: len(cluster.run_json_command("audit", "north")) >= len(expected_entries))

    cluster.stop_brain(cluster.find_leader())
    entries = cluster.run_json_command("audit", "north")
    assert {(entry["actor"], entry["action"], entry["target"], entry["reason"])
            for entry in entries} == expected_entries
    assert cluster.run_json_command("audit", "north", "--after", 2, "--limit", 3) == entries[2:5]
    assert reason in cluster.run_command("audit", "north").stdout
