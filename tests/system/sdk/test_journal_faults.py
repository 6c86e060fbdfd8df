"""A journal that cannot be written, or that changes its owner."""

import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from arm_driver import (
    enroll_robot, list_picked_tasks, run_until, run_until_saved, start_runtime, submit_task)
from fleetbrain.client import Client
from fleetbrain.robot import PickOutcome, PickState, RobotRuntime
from local_cluster import TIMEOUT_S, LocalCluster, wait_until
from toy_arm import JOINTS, ToyArm


def report_pick_during_outage(cluster: LocalCluster,
                              inject_fault: Callable[[], object] = lambda: None) -> RobotRuntime:
    submit_task(cluster, "t1")
    runtime = start_runtime(cluster)
    run_until(ToyArm(runtime),
              lambda output: output.pick_state == PickState.PERMITTED and runtime.use_permit())
    cluster.stop_brains()
    inject_fault()
    assert runtime.report_outcome(PickOutcome.PICKED)
    return runtime


def report_pick_to_a_failed_journal(cluster: LocalCluster) -> RobotRuntime:
    _, journal_path = enroll_robot(cluster)
    journal_path.symlink_to("journal_target")

    def break_journal() -> None:
        (cluster.directory / "link").symlink_to("absent/journal")
        (cluster.directory / "link").rename(journal_path)

    runtime = report_pick_during_outage(cluster, break_journal)
    wait_until(lambda: runtime.get_status().has_journal_failed)
    return runtime


def expect_pick_after_restart(cluster: LocalCluster) -> None:
    cluster.start_brains()
    with start_runtime(cluster) as runtime:
        run_until_saved(ToyArm(runtime), 1)
    assert "t1" in list_picked_tasks(cluster)


def test_close_repeats_a_failed_write(cluster: LocalCluster) -> None:
    runtime = report_pick_to_a_failed_journal(cluster)
    (cluster.directory / "absent").mkdir()
    runtime.close()
    expect_pick_after_restart(cluster)


def test_close_names_an_outcome_that_it_cannot_write(cluster: LocalCluster) -> None:
    runtime = report_pick_to_a_failed_journal(cluster)
    with pytest.raises(OSError, match='tasks "t1".*absent/journal: No such file'):
        runtime.close()


def test_status_names_the_journals_error(cluster: LocalCluster) -> None:
    credentials_path, _ = enroll_robot(cluster)
    volume_path = cluster.directory / "volume"
    volume_path.mkdir()
    cluster.stop_brains()
    with RobotRuntime(JOINTS, credentials_path, volume_path / "journal") as runtime:
        shutil.rmtree(volume_path)
        cluster.start_brains()
        arm = ToyArm(runtime)
        run_until(arm, lambda _: "journal_path: cannot create" in runtime.get_status().refusal)
        volume_path.mkdir()
        submit_task(cluster, "t1")
        run_until_saved(arm, 1)
        run_until(arm, lambda _: "journal_path" not in runtime.get_status().refusal)


def test_outcome_outlives_a_start_as_another_robot(cluster: LocalCluster) -> None:
    cluster.run_command("robot", "enroll", "north", 1, "--output-directory", cluster.directory)
    report_pick_during_outage(cluster).close()
    cluster.start_brains()
    submit_task(cluster, "t2")
    with RobotRuntime(JOINTS, cluster.directory / "north-1.toml",
                      cluster.directory / "journal") as runtime:
        assert runtime.get_status().unsaved_outcome_count == 0
        run_until_saved(ToyArm(runtime), 1)
    expect_pick_after_restart(cluster)


def test_restored_ledger_gets_no_pick_of_another_cluster(
        create_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    test_cluster, cluster = create_cluster(brain_count=1), create_cluster()
    for new_cluster in (test_cluster, cluster):
        new_cluster.bootstrap_brains()
        new_cluster.start_brains()
    submit_task(test_cluster, "t1")
    with start_runtime(test_cluster) as runtime:
        run_until_saved(ToyArm(runtime), 1)
    _, journal_path = enroll_robot(cluster)
    shutil.copyfile(test_cluster.directory / "journal", journal_path)
    cluster.run_command("ledger", "backup", "north", tmp_path / "backup")
    cluster.restore_site(tmp_path / "backup")
    with (start_runtime(cluster) as runtime,
          Client(cluster.get_api_url(), cluster.token, "north") as client):
        run_until(ToyArm(runtime), lambda _: all(
            robot.reason != "no_report" for robot in wait_until(client.get_hold).robots))
    assert list_picked_tasks(cluster) == []


def start_runtime_after_mount(cluster: LocalCluster, mount_command: str) -> str:
    """Returns the output of a program in its own mount namespace, which opens the journal."""
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    program = """if True:
        import sys, fleetbrain.robot, local_cluster, toy_arm
        with fleetbrain.robot.RobotRuntime(toy_arm.JOINTS, *sys.argv[1:]) as runtime:
            local_cluster.wait_until(lambda: runtime.get_status().has_journal_failed and
                                     runtime.get_status().counters.saved_outcome_count)
    """
    return subprocess.run(
        ["unshare", "-rm", "sh", "-c", f'{mount_command} && exec "$@"', "sh", sys.executable, "-Bc",
         program, *enroll_robot(cluster)],
        cwd=cluster.directory, capture_output=True, text=True, timeout=2 * TIMEOUT_S).stderr


def test_bind_mounted_journal_is_refused(cluster: LocalCluster) -> None:
    (cluster.directory / "journal").touch()
    assert "is a mount point" in start_runtime_after_mount(cluster, "mount --bind journal journal")


def test_pick_is_reported_from_a_read_only_file_system(cluster: LocalCluster) -> None:
    report_pick_during_outage(cluster).close()
    cluster.start_brains()
    assert start_runtime_after_mount(cluster, 'mount --bind -o ro "$PWD" "$PWD"') == ""
    assert list_picked_tasks(cluster) == ["t1"]
