"""`ledger replace` must not interrupt clients (OPS-3).

Clients change priorities through every brain while the leader is replaced six times on a healthy
cluster. No write may get 503. Release 0.3.0 passes.

Control: a follower is replaced each time.
"""

import threading
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster, format_counts, start_concurrent_calls

cluster = Cluster(4)
cluster.start_brains()
task_ids = cluster.submit_tasks("task", 8)
stop_event = threading.Event()
statuses = []


def change_priorities(index):
    while not stop_event.wait(0.005):
        response = cluster.send_request(
            "POST",
            f"{SITE_PATH}/tasks/{task_ids[index]}/priority",
            {"priority": len(statuses) % 1000},
            brain_id=index % 4,
        )
        statuses.append(response.status)


threads, _ = start_concurrent_calls(change_priorities, len(task_ids))
members = {0, 1, 2}
for _ in range(6):
    leader_id = cluster.get_leader()[0]
    old_id = min(members - {leader_id}) if IS_CONTROL else leader_id
    [new_id] = set(cluster.brain_ids) - members
    cluster.run_command("ledger", "replace", SITE, old_id, new_id)
    members ^= {old_id, new_id}
    cluster.change_settings(replicas=sorted(members))
    cluster.run_command("config", "reload")
    time.sleep(1)
stop_event.set()
for thread in threads:
    thread.join()
finish_case(set(statuses) == {200}, f"statuses during 6 replacements: {format_counts(statuses)}")
