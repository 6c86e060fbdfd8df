"""A Python policy's outputs and state, through real brains to the Python SDK."""

import json
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from arm_driver import list_picked_tasks, run_until, run_until_saved, start_runtime, submit_task
from fleetbrain.robot import PickOutcome, PickState, TickOutput
from local_cluster import LocalCluster
from test_policy_adapters import configure_policy
from toy_arm import ToyArm

GRIP_FORCE = 12.5


class OutputDrivenArm(ToyArm):
    """Knows nothing about a pick but what the policy's outputs say."""

    def publish_observation(self) -> None:
        self.runtime.set_observation({"forces": np.array([GRIP_FORCE], np.float32)})

    def advance_pick(self, state: PickState, was_closed: bool) -> None:
        pass

    def run_tick(self) -> TickOutput:
        output = super().run_tick()
        if output.outputs.get("request_permit"):
            self.runtime.request_permit()
        if output.outputs.get("done"):
            # It would be refused after the attempt's end, or before the next task's permit.
            assert self.runtime.report_outcome(PickOutcome.PICKED)
        return output


@pytest.fixture
def stateful_cluster(create_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    cluster = create_cluster()
    command = ["/usr/bin/python3", "-B", str(Path(__file__).with_name("stateful_policy.py"))]
    configure_policy(cluster, "python", f"[policy.python]\ncommand = {json.dumps(command)}\n")
    cluster.bootstrap_brains()
    cluster.start_brains()
    return cluster


def test_outputs_alone_drive_picks(stateful_cluster: LocalCluster) -> None:
    task_ids = ["t1", "t2", "t3"]
    for task_id in task_ids:
        submit_task(stateful_cluster, task_id)
    with start_runtime(stateful_cluster) as runtime:
        arm = OutputDrivenArm(runtime)
        assert run_until(arm, lambda output: output.outputs).outputs["grip_force"] == GRIP_FORCE
        run_until_saved(arm, len(task_ids))
    assert sorted(list_picked_tasks(stateful_cluster)) == task_ids


def test_state_survives_a_killed_owner(stateful_cluster: LocalCluster) -> None:
    with start_runtime(stateful_cluster) as runtime:
        arm = OutputDrivenArm(runtime)
        before = run_until(arm, lambda output: output.outputs.get("chunk_count", 0) >= 10)
        status = runtime.get_status()
        stateful_cluster.stop_brain(status.owner_id)
        after = run_until(arm, lambda output: output.epoch > status.epoch)
        assert after.outputs["chunk_count"] > before.outputs["chunk_count"]
