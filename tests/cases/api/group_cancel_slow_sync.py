"""After one slow disk sync, a confirmed group cancellation must not cancel a task that is submitted
afterwards.

An accepted task is never lost (B5, P5), requests are linearizable (API-1), and a group stays open
to new tasks (TASK-18). One client sends each request once, to one follower, after the previous
response. The replicas take 0.6 s to sync the cancellation. CASE_CONTROL=1 uses 0.3 s.
"""

import subprocess
import threading
import time
from pathlib import Path

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster, format_counts

cluster = Cluster(3)
library_path, marker_path = cluster.directory / "sync_delay.so", cluster.directory / "sync_delay"
subprocess.run(
    ["cc", "-shared", "-fPIC", Path(__file__).with_name("api_sync_delay.c"), "-o", library_path],
    check=True,
)
for brain_id in cluster.brain_ids:
    cluster.start_brain(
        brain_id,
        launcher=(
            "env",
            f"LD_PRELOAD={library_path}",
            f"SYNC_DELAY_PATH={marker_path}",
            f"SYNC_DELAY_MS={300 if IS_CONTROL else 600}",
        ),
    )
cluster.start_brains()
states = []
for index in range(5):
    group = f"wave-{index}"
    cluster.submit_tasks(group, 10, group=group)
    follower_id = cluster.get_follower_id()
    time.sleep(0.3)
    marker_path.touch()
    threading.Timer(0.2, marker_path.unlink).start()
    cancellation = cluster.send_request(
        "POST", f"{SITE_PATH}/groups/{group}/cancel", brain_id=follower_id
    )
    submission = cluster.send_request(
        "POST", f"{SITE_PATH}/tasks", {"id": f"new-{index}", "group": group}, brain_id=follower_id
    )
    time.sleep(1)
    if (cancellation.status, submission.status) == (200, 201):
        states.append(cluster.get_task(f"new-{index}")["state"])
require_condition(states, "no cancellation and submission were both confirmed")
finish_case(
    set(states) == {"queued"},
    "tasks accepted with 201 after their group's only cancellation had "
    f"returned 200: {format_counts(states)} (expected queued)",
)
