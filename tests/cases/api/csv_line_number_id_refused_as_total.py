"""A data row with a small numeric id must not be refused as a subtotal (TASK-24).

Release 0.3.0 accepts this file. Control: the second item's name does not extend the first's.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster, summarize_command

cluster = Cluster(1)
cluster.start_brains()
(cluster.directory / "tasks.csv").write_text(
    f"id,payload.item,payload.quantity\n2,Cola,2\n1,{'Water' if IS_CONTROL else 'Cola Zero'},2\n"
)
result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
finish_case(set(cluster.read_tasks()) == {"1", "2"}, summarize_command(result))
