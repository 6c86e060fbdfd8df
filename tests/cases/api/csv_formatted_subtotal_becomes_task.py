"""A subtotal must not become a task if one of its cells differs from the row count (TASK-25).

A count keeps its column's number format, and skips empty cells. The sum of the ids 1 and 2 looks
like the next id. Control: no subtotal row.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

# Each entry has the header with two tasks, and the subtotal row.
FILES = [
    ("group;id;payload.weight\nwave-7;a1;1,50\nwave-7;a2;0,75\n", "wave-7 Aantal;2;2,00\n"),
    ("group;id;payload.note\nwave-7;a1;fragile\nwave-7;a2;\n", "wave-7 Antal;2;1\n"),
    ("group;id\nwave-7;1\nwave-7;2\n", "Total;3\n"),
]
faults = []
for rows, subtotal_row in FILES:
    cluster = Cluster(1)
    cluster.start_brains()
    (cluster.directory / "tasks.csv").write_text(rows + ("" if IS_CONTROL else subtotal_row))
    result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
    task_ids = sorted(cluster.read_tasks())
    row_ids = [row.split(";")[1] for row in rows.splitlines()[1:]]
    if task_ids != (row_ids if result.returncode == 0 or IS_CONTROL else []):
        faults.append(f"{subtotal_row.strip()!r} gave {task_ids}, exit status {result.returncode}")
finish_case(not faults, "; ".join([f"{len(faults)} of {len(FILES)} files were wrong", *faults]))
