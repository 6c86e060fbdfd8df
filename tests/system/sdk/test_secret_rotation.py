"""A rotation of the cluster secret while an arm works."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from arm_driver import (enroll_robot, list_picked_tasks, run_until, run_until_cloud_control,
                        run_until_saved, start_runtime, submit_task)
from fleetbrain.robot import CommandSource, RobotRuntime
from local_cluster import LocalCluster, wait_until
from toy_arm import JOINTS, ToyArm


def restart_brains(cluster: LocalCluster, arm: ToyArm) -> None:
    """Restarts one brain at a time, and asserts that `arm` stays under cloud control."""
    def restart_each_brain() -> None:
        for brain_id in range(cluster.brain_count):
            wait_until(lambda: arm.runtime.get_status().standby_epoch)
            assert cluster.stop_brain(brain_id, signal.SIGTERM) == 0
            cluster.start_brains()

    run_until_cloud_control(arm)
    is_finished = False
    with ThreadPoolExecutor(1) as executor:
        last_output = executor.submit(
            run_until, arm, lambda output: is_finished or output.source != CommandSource.CHUNK)
        try:
            restart_each_brain()
        finally:
            is_finished = True
    assert last_output.result().source == CommandSource.CHUNK


def count_rejected_packets(cluster: LocalCluster) -> int:
    return sum(int(line.split()[1]) for brain_id in cluster.processes for line in
               cluster.send_request("GET", "/metrics", brain_id=brain_id).text.splitlines()
               if line.startswith("fleetbrain_rejected_packets_total"))


def assert_locked_out(cluster: LocalCluster, file_name: str) -> None:
    packet_count = count_rejected_packets(cluster)
    with RobotRuntime(JOINTS, cluster.directory / file_name,
                      cluster.directory / "other_journal") as runtime:
        wait_until(lambda: count_rejected_packets(cluster) > packet_count + 5)
        assert runtime.get_status().boot_count == 0


def test_arm_works_through_a_rotation(cluster: LocalCluster) -> None:
    def get_refusal(step: str) -> str:
        return cluster.run_command("secret", step, expected_status=1).stderr

    credentials_path, _ = enroll_robot(cluster)
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        assert "no new secret" in get_refusal("activate")
        cluster.run_command("secret", "add")
        assert "in progress" in get_refusal("add")
        assert "no old secret" in get_refusal("retire")
        assert "brain 0 has not loaded" in get_refusal("activate")
        restart_brains(cluster, arm)
        cluster.run_command("secret", "activate")
        submit_task(cluster, "old key")
        restart_brains(cluster, arm)
        run_until_saved(arm, 1)
    assert "1 robots of site north have not booted" in get_refusal("retire")

    shutil.move(credentials_path, cluster.directory / "old.toml")
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        run_until_cloud_control(arm)
        assert cluster.run_json_command("secret", "retire") == {"active": 1, "secondary": None}
        submit_task(cluster, "new key")
        restart_brains(cluster, arm)
        run_until_saved(arm, 1)
    assert list_picked_tasks(cluster) == ["old key", "new key"]
    for brain_id in range(cluster.brain_count):
        assert "peer_frame_rejected" not in cluster.get_log_path(brain_id).read_text()

    assert_locked_out(cluster, "old.toml")
    cluster.run_command("robot", "disable", "north", 0)
    assert_locked_out(cluster, credentials_path.name)
