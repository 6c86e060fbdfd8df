"""A repeated header or a row of totals must not become a task (TASK-23 to TASK-25).

Each file must be refused with nothing submitted, or give exactly its two tasks. Excel's "CSV UTF-8"
always starts with a byte order mark, so `cat a.csv b.csv` has one before the second header.
CASE_CONTROL=1 omits that mark, and labels every row of totals `Total`.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster

HEADER = "id,group,payload.quantity\r\n"
SECOND_HEADER = HEADER if IS_CONTROL else "\ufeff" + HEADER
# Excel's Subtotal command, German and French pivot tables, and Dutch and Italian tables.
TOTAL_LABELS = ["wave-7 Total", "Subtotal", "Gesamtergebnis", "Total général", "Totaal", "Totale"]
FILES = [f"\ufeff{HEADER}@1,wave-7,2\r\n{SECOND_HEADER}@2,wave-7,3\r\n"] + [
    f"\ufeff{HEADER}@1,wave-7,2\r\n@2,wave-7,3\r\n{'Total' if IS_CONTROL else label},,5\r\n"
    for label in TOTAL_LABELS
]


def read_task_ids():
    return {task["id"] for task in cluster.call_api("GET", f"{SITE_PATH}/tasks")["tasks"]}


cluster = Cluster(1)
cluster.start_brains()
faults = []
for index, text in enumerate(FILES):
    (cluster.directory / "tasks.csv").write_bytes(text.replace("@", f"order{index}-").encode())
    previous_ids = read_task_ids()
    result = cluster.run_command("task", "submit", SITE, "--file", "tasks.csv", check=False)
    expected_ids = {f"order{index}-1", f"order{index}-2"} if result.returncode == 0 else set()
    if wrong_ids := (read_task_ids() - previous_ids) ^ expected_ids:
        faults.append(f"{ascii(sorted(wrong_ids))} with exit status {result.returncode}")
finish_case(
    not faults, "; ".join([f"{len(faults)} of {len(FILES)} files gave wrong tasks", *faults])
)
