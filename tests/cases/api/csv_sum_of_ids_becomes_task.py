"""A table's total row, which sums a last column of numeric ids, must not become a task (TASK-25).

The file must be refused with nothing submitted, or give exactly its two tasks. Control: no total.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

cluster = Cluster(1)
cluster.start_brains()
(cluster.directory / "tasks.csv").write_text(
    "group,id\nwave-7,4501\nwave-7,4502\n" + ("" if IS_CONTROL else "Total,9003\n")
)
result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
task_ids = sorted(cluster.read_tasks())
finish_case(
    task_ids == (["4501", "4502"] if result.returncode == 0 else []),
    f"exit_status={result.returncode}, task_ids={task_ids}",
)
