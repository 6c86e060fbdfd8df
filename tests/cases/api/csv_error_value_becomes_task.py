"""A row that names no order must not become a task (TASK-23, TASK-25).

The rows have a failed lookup's #N/A in `id`, only a no-break space, or the row count that psql
prints for one row; "(2 rows)" is refused. CASE_CONTROL=1 omits them.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

LAST_ROWS = ["#N/A", "\u00a0", "(1 row)"]

cluster = Cluster(1)
cluster.start_brains()
for index, last_row in enumerate(LAST_ROWS):
    text = f"id\norder-{index}\n" + ("" if IS_CONTROL else last_row + "\n")
    (cluster.directory / "tasks.csv").write_bytes(text.encode())
    cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=IS_CONTROL)
wrong_ids = [task_id for task_id in cluster.read_tasks() if not task_id.startswith("order-")]
finish_case(not wrong_ids, f"tasks that name no order: {ascii(wrong_ids)}")
