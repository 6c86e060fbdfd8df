"""Worker processes that are killed together, from outside, must not put a healthy arm in
quarantine.

POL-9, P4. One brain has 2 workers, which load in 3 s, and serves 8 healthy arms. Both processes get
SIGTERM, as when an operator restarts them to load a new model file. Control input: only one of them
gets it.
"""

import os
import random
import signal
import time

from case_harness import IS_CONTROL, finish_case, require_condition, set_case_timeout, wait_until
from cluster_harness import Cluster, format_counts
from policy_support import PLANNER_SOURCE, read_log_events, start_picking_arms

cluster = Cluster(
    1,
    robot_count=8,
    settings={"workers": 2},
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.02 + 0.005 * len(batch))
    return [plan_chunk(observation) for observation in batch]

time.sleep(3)
with open("worker-" + os.environ["FLEETBRAIN_WORKER_INDEX"] + ".pid", "w") as process_id_file:
    process_id_file.write(str(os.getpid()))
serve_policy(compute_chunks)
""",
)
set_case_timeout(170)
cluster.start_brains()
arms = start_picking_arms(cluster, 8)
paths = [cluster.directory / f"worker-{index}.pid" for index in range(1 if IS_CONTROL else 2)]
for restart_count in range(1, 16):
    require_condition(
        wait_until(lambda: all(path.exists() for path in paths), 15), "a worker did not start"
    )
    time.sleep(3 + random.random() / 10)
    if events := read_log_events(cluster, "robot_quarantined"):
        break
    process_ids = [int(path.read_text()) for path in paths]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGTERM)
    for path in paths:
        path.unlink()
finish_case(
    not events,
    f"after {restart_count - bool(events)} restarts, {len(events)} healthy arms were quarantined,"
    f" for {[event['duration_ms'] for event in events]} ms; refusals:"
    f" {format_counts(arm.runtime.get_status().refusal or 'none' for arm in arms)}",
)
