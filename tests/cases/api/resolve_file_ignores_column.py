"""`task resolve-file` must not requeue a task that its CSV file marks as picked in a misspelled
column.

An unknown CSV column is an error and nothing is submitted (TASK-25); a pick is never executed twice
(B3). CASE_CONTROL=1 spells the column `resolution`.
"""

import time

from api_support import UNSURE_ARM
from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster, summarize_command

cluster = Cluster(1, settings={"permit_duration_s": 2})
cluster.start_brains()
[task_id] = cluster.submit_tasks("task", 1)
cluster.start_arm(0, UNSURE_ARM)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "in_doubt", 20), "no doubt after 20 s"
)
time.sleep(4)  # The permit expires.
column = "resolution" if IS_CONTROL else "resolutions"
(cluster.directory / "doubts.csv").write_text(f"id,attempt,{column}\n{task_id},1,picked\n")
result = cluster.run_command(
    "task", "resolve-file", SITE, "doubts.csv", "--resolution", "queued", check=False
)
time.sleep(4)
grasp_count = cluster.read_arm_output(0).count("grasp")
finish_case(
    grasp_count == 1,
    f"with the column {column}: {summarize_command(result)}, {result.stdout.strip()!r}; "
    f"the task marked picked has had {grasp_count} grasps",
)
