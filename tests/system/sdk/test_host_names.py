"""Brains that change their addresses, in namespaces whose only resolver is a hosts file."""

import subprocess
import sys
from pathlib import Path

import pytest

from arm_driver import list_picked_tasks, run_until_saved, start_runtime, submit_task
from local_cluster import LocalCluster, run_fleetbrain, wait_until
from toy_arm import ToyArm

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net", "--mount"]
SETUP_SCRIPT = ('PATH="$PATH:/usr/sbin" && ip link set lo up && mount --bind hosts /etc/hosts && '
                'mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$@"')


def set_addresses(*addresses: str) -> None:
    """Maps the name brain-N to addresses[N]."""
    Path("hosts").write_text(
        "".join(f"{address} brain-{index}\n" for index, address in enumerate(addresses)))


def check_own_name(cluster: LocalCluster) -> None:
    for addresses, expected_error in [([], "does not resolve"),
                                      (["127.0.1.1", "192.0.2.1"], "correct /etc/hosts")]:
        set_addresses(*addresses)
        assert expected_error in cluster.run_command(
            "brain", "--id", 0, "--data-directory", cluster.get_data_directory(0),
            expected_status=1).stderr


def check_unresolved_peer(cluster: LocalCluster) -> None:
    set_addresses(cluster.host, cluster.host)
    assert "does not resolve" in cluster.run_command("config", "check").stdout
    cluster.start_brain(0)
    cluster.start_brain(1)
    assert "does not resolve" in cluster.run_json_command("brain", "list")[2]["detail"]
    # Brain 2 becomes ready only once the running brains have followed it to each address.
    host, cluster.host = cluster.host, "127.1.0.3"
    set_addresses(host, host, cluster.host)
    cluster.start_brain(2)
    wait_until(lambda: cluster.send_request("GET", "/readyz", brain_id=2).status == 200)
    cluster.stop_brain(2)
    cluster.host = host
    set_addresses(host, host, host)
    cluster.start_brains()


def check_address_change(cluster: LocalCluster) -> None:
    submit_task(cluster, "before")
    cluster.run_command("robot", "enroll", "north", 0, "--output-directory", cluster.directory)
    set_addresses()  # The resolver fails while the brains reload and the robot starts.
    for brain_id in range(3):
        assert cluster.send_request("POST", "/v1/brain/reload", brain_id=brain_id).status == 200
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        run_until_saved(arm, 1)
        cluster.stop_brains()
        cluster.host = "127.1.0.2"
        set_addresses(*[cluster.host] * 3)
        cluster.start_brains()
        submit_task(cluster, "after")
        run_until_saved(arm, 2)
    wait_until(lambda: list_picked_tasks(cluster) == ["before", "after"])


def check_named_cluster() -> None:
    set_addresses("127.1.0.1")
    run_fleetbrain("init", "named", "--hosts", "brain-0")
    assert 'peer_address = "brain-0:7401"' in Path("named/fleetbrain.toml").read_text()

    cluster = LocalCluster(Path.cwd() / "cluster")
    for index in range(9):
        port = cluster.base_port + index
        cluster.edit_config(f'"{cluster.host}:{port}"', f'"brain-{index // 3}:{port}"')
    cluster.bootstrap_brains()
    try:
        check_own_name(cluster)
        check_unresolved_peer(cluster)
        check_address_change(cluster)
    finally:
        cluster.stop_brains()


def test_brains_and_robots_follow_host_names(tmp_path: Path) -> None:
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
        pytest.skip("this host allows no user namespaces")
    (tmp_path / "hosts").touch()
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    subprocess.run([*UNSHARE_COMMAND, "sh", "-c", SETUP_SCRIPT, "sh", sys.executable, "-B",
                    __file__], cwd=tmp_path, check=True, timeout=400)


if __name__ == "__main__":
    check_named_cluster()
