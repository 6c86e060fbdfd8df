"""--date-format takes a pattern of strptime with the year, the month and the day
(docs/guides/tasks.md).

A CSV file has the due time 20270131 1400, as ERP systems export it.

Control: the same time with separators.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster, summarize_command

TEXT, PATTERN = (
    ("2027-01-31 1400", "%Y-%m-%d %H%M") if IS_CONTROL else ("20270131 1400", "%Y%m%d %H%M")
)
cluster = Cluster(1)
cluster.start_brains()
(cluster.directory / "tasks.csv").write_text(f"id,due_at\ntask,{TEXT}\n")
options = ("--file", "tasks.csv", "--time-zone", "UTC", "--date-format", PATTERN)
result = cluster.run_command("task", "submit", SITE, *options, check=False)
due_times = [task["due_at"] for task in cluster.read_tasks().values()]
finish_case(
    due_times == ["2027-01-31T14:00:00.000Z"],
    f"{summarize_command(result)}; saved due times: {due_times}",
)
