"""`--resolution` must be refused for a task whose current attempt states another outcome.

docs/guides/tasks.md promises that. The operator enters findings in `outcome` of `task list --json`.
CASE_CONTROL=1 enters them in a field `resolution` beside the id.
"""

import json
import time

from api_support import UNSURE_ARM
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster, summarize_command

# The outcome that the operator enters, its meaning, and the value of --resolution.
FINDINGS = [("not_picked", "failed", "picked"), ("Picked", "picked", "queued")]

cluster = Cluster(1, settings={"permit_duration_s": 2})
cluster.start_brains()
cluster.submit_tasks("task", len(FINDINGS))
cluster.start_arm(0, UNSURE_ARM)
require_condition(
    wait_until(
        lambda: all(task["state"] == "in_doubt" for task in cluster.read_tasks().values()), 30
    ),
    "no doubts after 30 s",
)
cluster.kill_arms()
time.sleep(4)  # The permits expire.
listing = cluster.run_command("task", "list", SITE, "--state", "in_doubt", "--json").stdout
faults = []
for task, (outcome, resolution, default_resolution) in zip(json.loads(listing), FINDINGS):
    if IS_CONTROL:
        task["resolution"] = resolution
    else:
        task["attempts"][-1]["outcome"] = outcome
    (cluster.directory / "doubts.json").write_text(json.dumps([task]))
    result = cluster.run_command(
        "task", "resolve-file", SITE, "doubts.json", "--resolution", default_resolution, check=False
    )
    if cluster.get_task(task["id"])["state"] == default_resolution:
        faults.append(f"outcome={outcome} became {default_resolution}, {summarize_command(result)}")
finish_case(not faults, "; ".join([f"{len(faults)} findings were overridden", *faults]))
