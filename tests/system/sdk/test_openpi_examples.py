"""The files of examples/openpi, with a stand-in for each server."""

import re
import tomllib

import numpy as np
import pytest

from arm_driver import start_runtime, submit_task
from fleetbrain.robot import Joint, JointType, PickState, TickTimer
from local_cluster import SOURCE_DIRECTORY, TIMEOUT_S, start_process

ALOHA_ARM = [0, -0.96, 1.16, 0, -0.3, 0]
ALOHA_CAMERAS = ["cam_high", "cam_left_wrist", "cam_right_wrist"]


def has_droid_result(output):
    expected = 0.01 * np.array([1.5, 1.13, 1.51, 1.27, 1.52, 1.55, 1.32])
    return np.allclose(output.velocities[:7], expected, atol=1e-4) and output.positions[7] < 1e-4


def has_aloha_result(output):
    return np.allclose(output.positions, ([0.1] * 6 + [0.0421]) * 2, atol=1e-3)


@pytest.mark.parametrize("name, positions, cameras, image_shape, has_result", [
    ("droid", [0, -0.6, 0, -2.5, 0, 1.9, 0, 0.085], ["exterior", "wrist"], (224, 224, 3),
     has_droid_result),
    ("aloha", (ALOHA_ARM + [0.116]) * 2, ALOHA_CAMERAS, (3, 224, 224), has_aloha_result)])
def test_example_moves_the_arm_and_closes_the_grippers(
        create_cluster, name, positions, cameras, image_shape, has_result):
    example = (SOURCE_DIRECTORY / f"examples/openpi/{name}.toml").read_text()
    cluster = create_cluster(brain_count=1)
    port = cluster.base_port + 100
    config = re.sub(r"(?m)^\[(control|policy.*)\]\n(.+\n)+", "", cluster.config_path.read_text())
    cluster.config_path.write_text(config + example)
    cluster.edit_config("workers = 1", f'openpi_servers = ["ws://{cluster.host}:{port}"]')
    joints = [Joint(**{**joint, "type": getattr(JointType, joint["type"].upper())})
              for joint in tomllib.loads(example)["policy"]["joints"]]
    server = start_process(
        ["/usr/bin/python3", "-B", SOURCE_DIRECTORY / "tests/policy/openpi/openpi_stand_in.py",
         cluster.host, port], cluster.directory / "openpi.log")
    try:
        cluster.bootstrap_brains()
        cluster.start_brains()
        submit_task(cluster, "t1")
        with start_runtime(cluster, joints, rate_hz=5, horizon_s=1,
                           grippers_share_item=True) as runtime:
            timer = TickTimer(0.005)
            output = runtime.compute_command(positions, np.zeros(len(joints)))
            for _ in range(int(TIMEOUT_S / 0.005)):
                timer.wait_for_next_tick()
                runtime.set_observation(dict.fromkeys(cameras, np.zeros(image_shape, np.uint8)))
                output = runtime.compute_command(output.positions, output.velocities)
                if output.pick_state == PickState.ASSIGNED:
                    runtime.request_permit()
                if has_result(output):
                    return
            pytest.fail(f"positions={output.positions} refusal={runtime.get_status().refusal}")
    finally:
        server.kill()
        server.wait()
