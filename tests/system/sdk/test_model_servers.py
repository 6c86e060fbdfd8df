"""The bridges of examples/model_servers, between a real brain and a stand-in of each server."""

import json
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

from arm_driver import list_picked_tasks, run_until, run_until_saved, start_runtime, submit_task
from local_cluster import SOURCE_DIRECTORY, LocalCluster, start_process
from test_policy_adapters import (  # noqa: F401 (weights_path is a fixture)
    LEARNED_POLICY_DIRECTORY, configure_policy, weights_path)
from toy_arm import BIN_POSITION, JOINTS, SPEED_FRACTION, ToyArm

JOINT_NAMES = [joint.name for joint in JOINTS]
BRIDGE_OPTIONS = {
    "gr00t": ("tcp", ["--group", "arm", *JOINT_NAMES[:5], "--group", "gripper", "gripper"]),
    "actions_api": ("http", ["--model", "toy", "--joints", *JOINT_NAMES])}


class ImageArm(ToyArm):
    def publish_observation(self) -> None:
        values = np.array([*self.item_position, *BIN_POSITION, self.is_holding, SPEED_FRACTION,
                           *self.velocities, 0], "<f4")
        self.runtime.set_observation({"main_images": values.view(np.uint8).reshape(1, 20, 3)})


@pytest.fixture(params=BRIDGE_OPTIONS)
def cluster(request: pytest.FixtureRequest, create_cluster: Callable[..., LocalCluster],
            weights_path: Path) -> Iterator[LocalCluster]:  # noqa: F811
    cluster = create_cluster()
    port = cluster.base_port + 100
    scheme, options = BRIDGE_OPTIONS[request.param]
    server = start_process(
        ["sh", "-c", f'PYTHONPATH="$PYTHONPATH:{LEARNED_POLICY_DIRECTORY}" exec "$@"', "sh",
         "/usr/bin/python3", "-B", Path(__file__).with_name("model_server_stand_in.py"),
         request.param, cluster.host, port, weights_path], cluster.directory / "server.log")
    command = ["/usr/bin/python3", "-B",
               str(SOURCE_DIRECTORY / f"examples/model_servers/{request.param}_policy.py"),
               "--servers", f"{scheme}://{cluster.host}:{port}", "--rate-hz", "10",
               "--camera", "main_images", "1", "20", "--prompt", "sort the box", *options]
    configure_policy(cluster, "python", f"[policy.python]\ncommand = {json.dumps(command)}\n")
    try:
        cluster.bootstrap_brains()
        cluster.start_brains()
        yield cluster
    finally:
        server.kill()
        server.wait()


def test_bridged_model_completes_picks_and_reports_the_servers_error(cluster: LocalCluster) -> None:
    items = {"t1": [1.0, 0.3, 0.5], "t2": [0.8, -0.7, 0.8]}
    for task_id, item in items.items():
        submit_task(cluster, task_id, {"item": item})
    with start_runtime(cluster) as runtime:
        arm = ImageArm(runtime)
        run_until_saved(arm, len(items))
        assert sorted(list_picked_tasks(cluster)) == list(items)
        submit_task(cluster, "t3", {"prompt": "juggle"})
        run_until(arm, lambda _: "unknown prompt in ['juggle']" in runtime.get_status().refusal)
