"""Status reads must not cause an election, with the documented maximum of label combinations
(API-6, P8, TASK-6).

19,000 tasks each require the label of their slot, and 60 clients with a read token read the status
together, 10 times. The excess may get 429. CASE_CONTROL=1 gives every task the same label.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster, format_counts, run_concurrent_calls

CLIENT_COUNT = 60
SHARED_LABELS = [f"capability={index}" for index in range(14)]


def read_status(_):
    return cluster.send_request(
        "GET", f"{SITE_PATH}/status", token=token, brain_id=leader_id, discard_body=True
    ).status


cluster = Cluster(3)
token = cluster.run_command("token", "create", "viewer", "--role", "read").stdout.split()[0]
cluster.start_brains()
for start in range(0, 19_000, 1000):
    cluster.call_api(
        "POST",
        f"{SITE_PATH}/tasks",
        {
            "tasks": [
                {
                    "id": f"task-{index}",
                    "labels": [*SHARED_LABELS, f"slot={0 if IS_CONTROL else index}"],
                }
                for index in range(start, start + 1000)
            ]
        },
    )
time.sleep(2)
first_term = cluster.get_leader()[1]
statuses, longest_round_s = [], 0
for _ in range(10):
    leader_id = cluster.get_leader()[0]
    start_time = time.monotonic()
    statuses += run_concurrent_calls(read_status, CLIENT_COUNT)
    longest_round_s = max(longest_round_s, time.monotonic() - start_time)
    time.sleep(1)
election_count = cluster.get_leader()[1] - first_term
finish_case(
    election_count == 0,
    f"the term rose by {election_count} in 10 rounds of {CLIENT_COUNT} status reads "
    f"({format_counts(statuses)}); the longest round took {longest_round_s:.2f} s",
)
