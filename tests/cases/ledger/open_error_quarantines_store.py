"""An I/O error that ends must not make a replica discard its intact store (LED-5, LED-1, LED-6).

All three brains restart. For their first second, opening the file CURRENT fails with EIO on two of
them. No file is changed, so the ledger must return by itself with its tasks. CASE_FAULT=stat fails
stat() of the table files instead. CASE_CONTROL=1 fails the opening of the MANIFEST.
"""

import os
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from ledger_support import OPEN, STAT, FaultCluster

if IS_CONTROL:
    operation_mask, path_part = OPEN, "MANIFEST"
else:
    operation_mask, path_part = (
        (STAT, ".sst") if os.environ.get("CASE_FAULT") == "stat" else (OPEN, "CURRENT")
    )

cluster = FaultCluster(3)
cluster.enable_disk_faults()
cluster.start_brains()
task_ids = cluster.submit_tasks("task", 10)
cluster.kill_brains()
for brain_id in (0, 1):
    cluster.set_disk_fault(brain_id, operation_mask=operation_mask, path_part=path_part)
for brain_id in range(3):
    cluster.start_brain(brain_id)
require_condition(
    wait_until(
        lambda: all("injected failure" in cluster.read_brain_log(brain_id) for brain_id in (0, 1)),
        30,
    ),
    f"no fault was injected for path_part={path_part}",
)
time.sleep(1)
for brain_id in (0, 1):
    cluster.set_disk_fault(brain_id)

tasks = wait_until(lambda: cluster.read_tasks_if_available(2), 15) or {}
replicas = cluster.get_ledger_status()["replicas"]
quarantined_count = sum(len(replica["quarantined_stores"]) for replica in replicas)
finish_case(
    set(tasks) == set(task_ids) and quarantined_count == 0,
    f"{quarantined_count} stores were quarantined, and {len(tasks)} of 10 tasks are readable within"
    f" 15 s of the fault's end; detail: {replicas[2]['detail']}",
)
