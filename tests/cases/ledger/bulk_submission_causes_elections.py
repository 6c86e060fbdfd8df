"""No client load may cause an election (API-6, P8).

Each link between the three replicas carries 5 Mbit/s, without loss or delay. One client submits 500
tasks with 4 kB payloads, 2 MB in all. A refusal is accepted. CASE_CONTROL=1 submits them 10 at a
time.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, format_counts
from ledger_support import FaultCluster

BATCH_SIZE = 10 if IS_CONTROL else 500

cluster = FaultCluster(3)
for sender_id in range(3):
    for receiver_id in set(range(3)) - {sender_id}:
        cluster.add_link(sender_id, receiver_id).rate_bit_s = 5e6
cluster.start_brains()
time.sleep(2)
leader_id, first_term = cluster.get_leader()

tasks = [{"id": f"task-{index}", "payload": "x" * 4000} for index in range(500)]
statuses = [
    cluster.send_request(
        "POST",
        f"{SITE_PATH}/tasks",
        {"tasks": tasks[index:index + BATCH_SIZE]},
        brain_id=leader_id,
        timeout_s=30,
    ).status
    for index in range(0, 500, BATCH_SIZE)
]
outage_s = cluster.measure_longest_outage(15, leader_id)
term = max(replica["term"] or 0 for replica in cluster.get_ledger_status()["replicas"])
finish_case(
    term == first_term,
    f"the submission got {format_counts(statuses)}, and the term rose by "
    f"{term - first_term}; in the next 15 s the longest outage was {outage_s:.1f} s",
)
