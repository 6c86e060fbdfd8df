"""A due time whose --date-format lacks the year, or has a field that is not used, must be refused
or read correctly.

A robot takes the earliest `due_at` first (TASK-5, TASK-24), so a task that is silently dated 1970
passes every task that is really due. CASE_CONTROL=1 uses a complete pattern.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

# The cell, its pattern, and the required start of the stored time.
INPUTS = (
    [("31.01.2027 14:00", "%d.%m.%Y %H:%M", "2027-01-31T13:00")]
    if IS_CONTROL
    else [
        ("14:00", "%H:%M", "20"),
        ("31.01. 14:00", "%d.%m. %H:%M", "20"),
        ("31-Jan", "%d-%b", "20"),  # Excel's default format for a date typed without a year.
        ("2027-045 14:00", "%Y-%j %H:%M", "2027-02-14T13:00"),
        ("2027-01-31 14:00 UTC", "%Y-%m-%d %H:%M %Z", "2027-01-31T14:00"),
    ]
)

cluster = Cluster(1)
cluster.start_brains()
faults = []
for index, (cell, pattern, expected_prefix) in enumerate(INPUTS):
    (cluster.directory / "tasks.csv").write_text(f"id,due_at\ntask-{index},{cell}\n")
    result = cluster.run_command(
        "task",
        "submit",
        SITE,
        "--file",
        "tasks.csv",
        "--date-format",
        pattern,
        "--time-zone",
        "Europe/Berlin",
        check=IS_CONTROL,
    )
    if result.returncode == 0:
        due_time = cluster.get_task(f"task-{index}")["due_at"]
        if not due_time.startswith(expected_prefix):
            faults.append(f"{cell!r} became {due_time}")
finish_case(
    not faults, "; ".join([f"{len(faults)} of {len(INPUTS)} due times were misread", *faults])
)
