"""A due time that is a range must be refused (docs/guides/tasks.md, CHANGELOG.md 0.4.0).

A CSV file has the delivery window 08:00:00-10:00:00. An ISO 8601 offset has no seconds, so this
text is only a range.

Control: the window 14:00:00-16:00:00.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster, summarize_command

WINDOW = "14:00:00-16:00:00" if IS_CONTROL else "08:00:00-10:00:00"
cluster = Cluster(1)
cluster.start_brains()
(cluster.directory / "tasks.csv").write_text(f"id,due_at\ntask,2027-01-31 {WINDOW}\n")
result = cluster.run_command(
    "task", "submit", SITE, "--file", "tasks.csv", "--time-zone", "Europe/Berlin", check=False
)
due_times = [task["due_at"] for task in cluster.read_tasks().values()]
finish_case(not due_times, f"{WINDOW}: {summarize_command(result)}; saved due times: {due_times}")
