"""The Total Row of an Excel table must not become a task (TASK-25).

It has "Total" in the first column, and by default the sum of a numeric last column. Other totals
are saved with their cell format. CASE_CONTROL=1 omits that row.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

# Each entry has the header with two tasks, and the row of totals.
FILES = [
    ("group,id\nwave-7,1001\nwave-7,1002\n", "Total,2003\n"),
    ("group,id,payload.value\nwave-7,a1,$5.00\nwave-7,a2,$7.50\n", "Total,2,$12.50\n"),
]

cluster = Cluster(1)
cluster.start_brains()
faults = []
for rows, total_row in FILES:
    (cluster.directory / "tasks.csv").write_text(rows + ("" if IS_CONTROL else total_row))
    previous_ids = set(cluster.read_tasks())
    result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
    new_ids = sorted(set(cluster.read_tasks()) - previous_ids)
    if len(new_ids) != (2 if result.returncode == 0 or IS_CONTROL else 0):
        faults.append(f"{total_row.strip()!r} gave {new_ids} and exit status {result.returncode}")
finish_case(
    not faults, "; ".join([f"{len(faults)} of {len(FILES)} files gave wrong tasks", *faults])
)
