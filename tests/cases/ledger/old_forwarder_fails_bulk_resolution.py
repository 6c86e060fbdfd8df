"""The clients must send a bulk resolution to the next brain if an old one cannot forward it.

docs/upgrades.md: an upgraded leader answers such a write with 429, and "the command line and the
Python client then use the next brain" (OPS-21). The replicas run this release, and a fourth brain
runs 0.3.0. Each client repeats one resolution, which is idempotent, 20 times.
Control input: the fourth brain runs this release.
"""

import json

from case_harness import (
    IS_CONTROL,
    PROJECT,
    Project,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import SITE, Cluster, format_counts, summarize_command
from fleetbrain.client import Client

UNSURE_ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.UNKNOWN)
"""
OLD_PROJECT = Project(get_released_project().directory.with_name("0.3.0"))

cluster = Cluster(4, project=PROJECT if IS_CONTROL else OLD_PROJECT)
cluster.start_brain(3)
cluster.project = PROJECT
cluster.start_brains()
cluster.start_arm(0, UNSURE_ARM)
(task_id,) = cluster.submit_tasks("tote", 1)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "in_doubt", 20),
    "the task was not in doubt within 20 s",
)
urls = [f"http://127.0.0.1:{cluster.get_api_port(brain_id)}" for brain_id in (3, 0, 1, 2)]
with Client(urls, cluster.token, SITE) as client:
    task = client.get_task(task_id)
    statuses = [client.resolve_tasks([(task, "picked")])[0].status for _ in range(20)]
(cluster.directory / "resolutions.jsonl").write_text(
    json.dumps({"id": task_id, "attempt": task.attempt, "resolution": "picked"}) + "\n"
)
results = [
    cluster.run_command("task", "resolve-file", SITE, "resolutions.jsonl", check=False)
    for _ in range(20)
]
finish_case(
    set(statuses) == {200} and all(result.returncode == 0 for result in results),
    f"resolve_tasks returned {format_counts(statuses)}; task resolve-file had"
    f" {format_counts(map(summarize_command, results))}",
)
