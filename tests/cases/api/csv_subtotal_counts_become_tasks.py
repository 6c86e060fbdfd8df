"""A row of totals or a title must not become a task (TASK-25).

Excel's Subtotal command with the function Count on the column `id` writes "GROUP Count" and "Grand
Count" in the grouping column, and the number in `id`. Each file must be refused with nothing
submitted, or give exactly its two tasks. CASE_CONTROL=1 omits the layout rows.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

# Each entry has the rows before the layout rows, those rows, and the rows after them.
FILES = [
    ("group,id\nwave-7,@1\nwave-7,@2\n", "Grand Total,2\n", ""),
    ("group,id\nwave-7,@1\n", "wave-7 Count,1\n", "wave-8,@2\n"),
    ("id,group\n@1,wave-7\n", "Export of wave 8,\nid,group\n", "@2,wave-8\n"),
    ("id,payload.quantity\n@1,2\n@2,3\n", "Összesen,5\n", ""),
    ("id,payload.quantity\n@1,2\n@2,3\n", "合计：,5\n", ""),
]

cluster = Cluster(1)
cluster.start_brains()
faults = []
for index, (prefix, layout_rows, suffix) in enumerate(FILES):
    text = (prefix + ("" if IS_CONTROL else layout_rows) + suffix).replace("@", f"order{index}-")
    (cluster.directory / "tasks.csv").write_bytes(text.encode())
    previous_ids = set(cluster.read_tasks())
    result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
    expected_ids = {f"order{index}-1", f"order{index}-2"} if result.returncode == 0 else set()
    if wrong_ids := (set(cluster.read_tasks()) - previous_ids) ^ expected_ids:
        faults.append(f"{ascii(sorted(wrong_ids))} with exit status {result.returncode}")
finish_case(
    not faults, "; ".join([f"{len(faults)} of {len(FILES)} files gave wrong tasks", *faults])
)
