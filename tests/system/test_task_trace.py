"""The examples of docs/guides/timings.md and docs/guides/task_trace.md."""

import re
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from fleet_run import FleetRun
from local_cluster import (
    BINARY_DIRECTORY, SOURCE_DIRECTORY, LocalCluster, read_example, wait_until)

sys.path.insert(0, str(SOURCE_DIRECTORY / "python"))
from fleetbrain.client import ApiError, Client  # noqa: E402

TASK_ID = "fleetsim-order-17"


def test_time_budget_example(tmp_path: Path) -> None:
    (tmp_path / "scenarios").symlink_to(SOURCE_DIRECTORY / "scenarios")
    script = read_example("timings.md", "sh").replace("build/release/bin", str(BINARY_DIRECTORY))
    output = subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, text=True)
    medians = {name: float(value) for name, value in
               re.findall(r"\| Active arms: ([^|]+) \| \d+ \| ([\d.]+) ", output)}
    assert medians["model"] > 10 and medians["uplink"] > 3 and medians["downlink"] > 3
    assert sum(medians[name] for name in ("uplink", "queue", "model", "downlink")) == pytest.approx(
        medians["observation to arrival"], rel=0.15)


def test_trace_follows_a_pick_through_the_loss_of_its_owner_and_its_leader(
        create_cluster: Callable[..., LocalCluster], capsys: pytest.CaptureFixture[str]) -> None:
    cluster = create_cluster(brain_count=5, replica_count=5)
    cluster.edit_config("max_batch = 8", 'max_batch = 8\nversion = "v7"')
    cluster.bootstrap_brains()
    cluster.start_brains()
    client = Client(list(map(cluster.get_api_url, range(5))), cluster.token, "north")
    with client, FleetRun(cluster, "north", robot_count=1, duration_s=600, tasks_per_robot_hour=0,
                          wifi_delay_ms=20) as run:
        run.wait_for_phase("measuring")
        with pytest.raises(ApiError, match="404"):
            client.get_task_trace(TASK_ID)
        leader = cluster.find_leader()
        client.submit_task(TASK_ID)
        [running] = wait_until(lambda: [attempt for attempt in client.get_task_trace(
            TASK_ID).attempts if attempt.started_at])
        assert running.timings is None
        for brain_id in {running.owners[-1], leader}:
            cluster.stop_brain(brain_id)
        wait_until(lambda: client.get_task(TASK_ID).state == "picked")
        [attempt] = client.get_task_trace(TASK_ID).attempts
        assert (attempt.robot, attempt.started_at) == (0, running.started_at)
        assert running.owners[-1] in attempt.owners[:-1] and attempt.model_versions == ("v7",)
        steps: Any = attempt.steps
        assert list(steps.values()) == sorted(steps.values())
        assert attempt.timings and attempt.timings.max_missed_chunks > 0
        uplink = attempt.timings.parts["uplink"]
        assert uplink and 19 <= uplink.p50_ms <= uplink.max_ms

        text = cluster.run_command("task", "trace", "north", TASK_ID).stdout
        assert re.search(r"(?m)^model_versions +.*v7", text), text
        assert re.search(rf"(?m)^uplink +{uplink.p50_ms:g} ", text), text
        exec(read_example("task_trace.md", "python").replace("t1", TASK_ID), {"client": client})
        assert capsys.readouterr().out.startswith("0 picked ")
        wait_until(lambda: "downlink" in cluster.run_command("robot", "show", "north", 0).stdout)
