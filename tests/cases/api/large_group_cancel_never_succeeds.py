"""Repeating `group cancel` must end in success on a healthy site (TASK-18, API-2, OPS-29).

A group has 180,000 tasks. Each sync takes 35 ms, under the alert's
50 ms. The command runs twice. CASE_CONTROL=1 uses 15,000 tasks.
"""

import subprocess
from pathlib import Path

import api_support
from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster

cluster = Cluster(3)
library_path, marker_path = cluster.directory / "sync_delay.so", cluster.directory / "sync_delay"
source_path = Path(api_support.__file__).with_name("api_sync_delay.c")
subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
variables = (f"LD_PRELOAD={library_path}", f"SYNC_DELAY_PATH={marker_path}", "SYNC_DELAY_MS=35")
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id, launcher=("env", *variables))
cluster.start_brains()
for index in range(30):
    cluster.submit_tasks(f"order{index}", 500 if IS_CONTROL else 6000, group="day")
marker_path.touch()
results = [cluster.run_command("group", "cancel", SITE, "day", check=False) for _ in range(2)]
open_count = cluster.call_api("GET", f"{SITE_PATH}/groups/day")["open"]
finish_case(
    results[-1].returncode == 0 and open_count == 0,
    f"exit statuses {[result.returncode for result in results]}, open={open_count}: "
    + results[-1].stderr[-160:],
)
