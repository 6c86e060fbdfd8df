"""The two-stage example of docs/guides/worker_caches.md, on real brains."""

import json
import re
from collections.abc import Callable
from pathlib import Path

from arm_driver import list_picked_tasks, run_until, run_until_saved, start_runtime, submit_task
from fleetbrain.robot import PickState
from local_cluster import LocalCluster, read_example
from test_policy_adapters import (  # noqa: F401 (weights_path is a fixture)
    LEARNED_POLICY_DIRECTORY, configure_policy, weights_path)
from toy_arm import ToyArm


def test_two_stage_model_picks_through_a_failover(
        create_cluster: Callable[..., LocalCluster], weights_path: Path) -> None:  # noqa: F811
    cluster = create_cluster()
    cache_table = re.findall(r"(?s)<<END\n(.*)END", read_example("worker_caches.md", "sh"))[0]
    command = ["/usr/bin/python3", "-B", str(LEARNED_POLICY_DIRECTORY / "two_stage_policy.py"),
               str(weights_path)]
    configure_policy(cluster, "python",
                     f"[policy.python]\ncommand = {json.dumps(command)}\n{cache_table}")
    cluster.bootstrap_brains()
    cluster.start_brains()
    items = {"t1": [1.0, 0.3, 0.5], "t2": [0.8, -0.7, 0.8], "t3": [1.4, 0.1, 0.35]}
    for task_id, item in items.items():
        submit_task(cluster, task_id, {"item": item})
    with start_runtime(cluster) as runtime:
        arm = ToyArm(runtime)
        run_until(arm, lambda output: arm.is_holding and output.pick_state == PickState.GRASPING)
        owner_id = runtime.get_status().owner_id
        cluster.stop_brain(owner_id)
        run_until_saved(arm, len(items))
        assert runtime.get_status().owner_id != owner_id
    assert sorted(list_picked_tasks(cluster)) == list(items)
