"""A data row with a numeric id must be accepted whatever its first column holds (TASK-24).

Release 0.3.0 accepts these files. CASE_CONTROL=1 makes `id` the first column.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster, summarize_command

CELLS = [("payload.action", "count"), ("labels", "records"), ("payload.brand", "Total")]

cluster = Cluster(1)
cluster.start_brains()
faults = []
for index, (column, value) in enumerate(CELLS):
    rows = [(column, "payload.bin", "id"), (value, "A-12", str(4500012 + index))]
    (cluster.directory / "tasks.csv").write_text(
        "".join(",".join(reversed(row) if IS_CONTROL else row) + "\n" for row in rows)
    )
    result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
    if result.returncode != 0:
        faults.append(summarize_command(result))
finish_case(not faults, "; ".join([f"{len(faults)} of {len(CELLS)} files were refused", *faults]))
