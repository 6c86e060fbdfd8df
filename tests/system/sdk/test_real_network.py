"""An arm with four cameras behind a slow tunnel, in a network namespace of the test's own."""

import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from arm_driver import run_until, start_runtime
from local_cluster import LocalCluster
from toy_arm import BIN_POSITION, SPEED_FRACTION, ToyArm

ROBOT_DSCP = 34
BRAIN_DSCP = 46
# The filter drops in silence what exceeds its burst: an MTU of 1,280 and the Ethernet header. Its
# rate is below the pacing rate, so each request fills the robot's send buffer.
SHAPING_COMMAND = ("ip link set lo up && "
                   "tc qdisc add dev lo root tbf rate 100mbit burst 1294 limit 4mb")


class CameraArm(ToyArm):
    def publish_observation(self) -> None:
        scene = [*self.item_position, *BIN_POSITION, self.is_holding, SPEED_FRACTION]
        cameras = {f"camera_{index}": np.random.randint(256, size=(224, 224, 3), dtype=np.uint8)
                   for index in range(4)}
        self.runtime.set_observation({"scene": np.array(scene, np.float32), **cameras})


def run_in_namespace(*arguments: object) -> "subprocess.CompletedProcess[str]":
    script = f'PATH="$PATH:/usr/sbin" && {SHAPING_COMMAND} && exec "$@"'
    return subprocess.run(["unshare", "--map-root-user", "--net", "sh", "-c", script, "sh",
                           *map(str, arguments)], capture_output=True, text=True, timeout=300)


def check_camera_arm(directory: Path) -> None:
    cluster = LocalCluster(directory, brain_count=1)
    cluster.edit_config("# dscp = 0", f"dscp = {BRAIN_DSCP}")
    cluster.edit_config("\nrate_hz = 10", "\nrate_hz = 2")
    cluster.edit_config("\nmin_rate_hz = 5", "\nmin_rate_hz = 2")
    cluster.edit_config("horizon_ms = 800", "horizon_ms = 3000")
    cluster.bootstrap_brains()
    try:
        cluster.start_brains()
        with (socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as capture,
              start_runtime(cluster, rate_hz=2, horizon_s=3, dscp=ROBOT_DSCP) as runtime):
            run_until(CameraArm(runtime),
                      lambda _: runtime.get_status().counters.accepted_chunk_count >= 5)
            # The capture's buffer has kept the first packets: the boot call and its reply.
            dscps: dict[bool, int] = {}
            while len(dscps) < 2:
                packet = capture.recv(2048, socket.MSG_DONTWAIT)
                dscps[int.from_bytes(packet[20:22], "big") == cluster.base_port] = packet[1] >> 2
            assert dscps == {False: ROBOT_DSCP, True: BRAIN_DSCP}
        with pytest.raises(ValueError, match="dscp=64 must be from 0 to 63"):
            start_runtime(cluster, dscp=64)
        with pytest.raises(ValueError, match="dscp=46 must be below 46"):
            start_runtime(cluster, dscp=46, observation_bytes=30_000)
        with start_runtime(cluster, dscp=46) as runtime:
            run_until(CameraArm(runtime), lambda _: "dscp=46" in runtime.get_status().refusal)
    finally:
        cluster.stop_brains()


def test_cameras_pass_a_slow_tunnel_with_marked_packets(tmp_path: Path) -> None:
    if (result := run_in_namespace("true")).returncode != 0:
        pytest.skip(f"this host cannot shape a network namespace: {result.stderr}")
    result = run_in_namespace(sys.executable, "-B", __file__, tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr


if __name__ == "__main__":
    check_camera_arm(Path(sys.argv[1]))
