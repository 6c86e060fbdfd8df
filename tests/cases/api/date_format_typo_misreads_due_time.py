"""A --date-format that cannot yield the written time must be refused (TASK-24).

The patterns have %s for %S, or %m for %M. CASE_CONTROL=1 uses the correct patterns.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster

EXPECTED_TIME = "2031-01-20T14:05"
# The due time, the mistyped pattern and the correct one.
INPUTS = [
    ("2031-01-20 14:05:30", "%Y-%m-%d %H:%M:%s", "%Y-%m-%d %H:%M:%S"),
    ("2031-01-20 14:05", "%F %H:%m", "%F %H:%M"),
    ("20 Jan 2031 14:05", "%d %b %Y %H:%m", "%d %b %Y %H:%M"),
]

cluster = Cluster(1)
cluster.start_brains()
faults = []
for index, (due_time, mistyped_pattern, correct_pattern) in enumerate(INPUTS):
    pattern = correct_pattern if IS_CONTROL else mistyped_pattern
    result = cluster.run_command(
        "task",
        "submit",
        SITE,
        f"task-{index}",
        "--due",
        due_time,
        "--date-format",
        pattern,
        "--time-zone",
        "UTC",
        check=IS_CONTROL,
    )
    if result.returncode == 0:
        saved_time = cluster.get_task(f"task-{index}")["due_at"]
        if not saved_time.startswith(EXPECTED_TIME):
            faults.append(f"{pattern!r} read {due_time!r} as {saved_time}")
finish_case(not faults, "; ".join([f"{len(faults)} due times are wrong", *faults]))
