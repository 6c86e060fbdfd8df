"""A row of totals whose label is no known word for a total must not become a task (TASK-25).

The file must be refused with nothing submitted, or give exactly its two tasks. Control: no total.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

cluster = Cluster(1)
cluster.start_brains()
(cluster.directory / "tasks.csv").write_text(
    "id,payload.quantity\norder-a,6\norder-b,12\n" + ("" if IS_CONTROL else "Everything,18\n")
)
result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
task_ids = sorted(cluster.read_tasks())
finish_case(
    task_ids == (["order-a", "order-b"] if result.returncode == 0 else []),
    f"exit_status={result.returncode}, task_ids={task_ids}",
)
