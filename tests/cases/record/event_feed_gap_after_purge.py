"""After a purge, the event feed from after=0 starts after the newest purged pick, and has no gap
(TASK-21, OPS-18).

A wave of 4,900 tasks is cancelled, and an arm then picks 3 tasks. Two days later, by libfaketime,
`ledger archive` purges all of them, and one more task is cancelled. CASE_CONTROL=1 uses a wave of
3,900 tasks.
"""

import glob
import os

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, SITE_PATH, Cluster

ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            runtime.use_permit()
            runtime.report_outcome(PickOutcome.PICKED)
"""

library_paths = require_condition(
    glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed"
)
cluster = Cluster(3)
cluster.config_path.write_text(
    cluster.config_path.read_text().replace("[tasks]\n", "[tasks]\nretention_days = 1\n")
)
cluster.start_brains()
cluster.submit_tasks("wave1", 3900 if IS_CONTROL else 4900, group="wave1")
cluster.call_api("POST", f"{SITE_PATH}/groups/wave1/cancel")
cluster.start_arm(0, ARM)
cluster.wait_for_picks(cluster.submit_tasks("wave2", 3))
cluster.kill_arms()
cluster.kill_brains()

os.environ.update(
    LD_PRELOAD=library_paths[0],
    FAKETIME="+2d",
    FAKETIME_DONT_FAKE_MONOTONIC="1",
    FAKETIME_FORCE_MONOTONIC_FIX="0",
)
cluster.start_brains()
print(cluster.run_command("ledger", "archive", SITE, "north.jsonl.zst").stdout.strip())
[task_id] = cluster.submit_tasks("wave3", 1)
cluster.call_api("POST", f"{SITE_PATH}/tasks/{task_id}/cancel")
sequences = [
    event["sequence"]
    for event in cluster.call_api("GET", f"{SITE_PATH}/events?after=0&limit=10000")["events"]
]
gaps = [pair for pair in zip(sequences, sequences[1:]) if pair[1] != pair[0] + 1]
finish_case(
    not gaps,
    f"after=0 returned {len(sequences)} events from sequence {sequences[0]}, with the gaps {gaps}",
)
