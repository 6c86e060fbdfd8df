"""A group cancellation that was answered with 200 must not cancel a task that is submitted
afterwards.

An accepted task is never lost (B5, P5), requests are linearizable (API-1), and a group stays open
to new tasks (TASK-18). Each request is sent once, after the previous response. The cancellation
goes to a brain whose round trip to the leader is 0.6 s for the duration of that request, and the
submission to the leader. CASE_CONTROL=1 uses a round trip of 0.3 s.
"""

import time

from api_support import start_brains_with_proxies
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE_PATH, Cluster, format_counts

cluster = Cluster(3)
proxies = start_brains_with_proxies(cluster)
states = []
for index in range(5):
    group = f"wave-{index}"
    cluster.submit_tasks(group, 10, group=group)
    leader_id = cluster.get_leader()[0]
    brain_id = (leader_id + 1) % 3
    proxy, reverse_proxy = proxies[brain_id, leader_id], proxies[leader_id, brain_id]
    proxy.delay_s = reverse_proxy.delay_s = 0.15 if IS_CONTROL else 0.3
    cancellation = cluster.send_request(
        "POST", f"{SITE_PATH}/groups/{group}/cancel", brain_id=brain_id
    )
    proxy.delay_s = reverse_proxy.delay_s = 0
    submission = cluster.send_request(
        "POST", f"{SITE_PATH}/tasks", {"id": f"new-{index}", "group": group}, brain_id=leader_id
    )
    time.sleep(2)
    if (cancellation.status, submission.status) == (200, 201):
        states.append(cluster.get_task(f"new-{index}")["state"])
require_condition(states, "no cancellation and submission were both confirmed")
finish_case(
    set(states) == {"queued"},
    "tasks accepted with 201 after their group's only cancellation had "
    f"returned 200: {format_counts(states)} (expected queued)",
)
