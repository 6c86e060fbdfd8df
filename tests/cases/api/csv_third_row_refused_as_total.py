"""The data row with id 3 below the ids 1 and 2 must not be refused as their sum (TASK-24).

The code before 4afbd64 accepts these files. Control: the ids start at 11.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster, summarize_command

FILES = [
    ("payload.item,payload.quantity", ["Cola,6", "Cola,12", "Cola Zero,4"]),
    ("payload.item,payload.bin", ["Soap,Aisle 4", "Shampoo,Aisle 9", "Colgate Total,Aisle 2"]),
]
faults = []
for header, rows in FILES:
    cluster = Cluster(1)
    cluster.start_brains()
    lines = [f"{task_id},{row}\n" for task_id, row in enumerate(rows, 11 if IS_CONTROL else 1)]
    (cluster.directory / "tasks.csv").write_text(f"id,{header}\n" + "".join(lines))
    result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
    if len(cluster.read_tasks()) != len(rows):
        faults.append(summarize_command(result))
finish_case(not faults, "; ".join([f"{len(faults)} of {len(FILES)} files were refused", *faults]))
