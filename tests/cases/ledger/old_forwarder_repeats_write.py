"""A write takes effect at most once during a rolling upgrade too (docs/api.md, OPS-21).

Brain 3 has no replica and runs release 0.3.0; the replicas run this build. The messages from the
replicas to brain 3 are held for about 1 s, while the leader stops with SIGTERM. Two writes, each
sent once through brain 3, have been committed and read back before that:

1. Priority 1. Priority 2 is then confirmed, and must remain.
2. A group's cancellation. A new task of the group is then accepted, and must stay queued.

A 503 is accepted as an answer, and so is a refusal without any effect, but not a second effect.
CASE_CONTROL=1 runs this build on brain 3.
"""

import time

from case_harness import (
    IS_CONTROL,
    PROJECT,
    Project,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import SITE_PATH, start_concurrent_calls
from ledger_support import FaultCluster

WRITES = [("tasks/task-0/priority", {"priority": 1}), ("groups/order/cancel", None)]

cluster = FaultCluster(4)
links = [cluster.add_link(replica_id, 3) for replica_id in range(3)]
if not IS_CONTROL:
    cluster.project = Project(get_released_project().directory.with_name("0.3.0"))
cluster.start_brain(3)
cluster.project = PROJECT
cluster.start_brains()
leader_id, _ = cluster.get_leader()
cluster.submit_tasks("task", 1)
cluster.submit_tasks("early", 1, group="order")
cluster.call_api("GET", f"{SITE_PATH}/tasks/task-0", brain_id=3)
cluster.get_ledger_status(brain_id=3)  # Connects every replica to brain 3.


def send_write(index):
    path, body = WRITES[index]
    return index, cluster.send_request("POST", f"{SITE_PATH}/{path}", body, brain_id=3).status


def are_writes_applied():
    tasks = cluster.read_tasks()
    values = (tasks["task-0"]["priority"], tasks["early-0"]["state"])
    return values == (1, "cancelled")


for link in links:
    link.is_blocked = True
threads, results = start_concurrent_calls(send_write, len(WRITES))
were_applied = wait_until(are_writes_applied, 1)
cluster.call_api("POST", f"{SITE_PATH}/tasks/task-0/priority", {"priority": 2})
cluster.submit_tasks("late", 1, group="order")
cluster.brains.pop(leader_id).terminate()
time.sleep(0.8)
for replica_id, link in enumerate(links):
    link.is_blocked = replica_id == leader_id
for thread in threads:
    thread.join()

statuses, tasks = dict(results), cluster.read_tasks()
priority, state = tasks["task-0"]["priority"], tasks["late-0"]["state"]
if not were_applied:
    require_condition(not IS_CONTROL, f"an upgraded brain applied no write in 1 s: {statuses}")
    require_condition(set(statuses.values()) <= {429, 503}, "the writes took more than 1 s")
    early_state = tasks["early-0"]["state"]
    finish_case(
        (priority, early_state, state) == (2, "queued", "queued"),
        f"the writes were refused ({statuses}); the task has priority {priority}, and those of the "
        f"group are {early_state} and {state}",
    )
finish_case(
    priority == 2 and state == "queued",
    f"priority 1 (status {statuses[0]}) was read back, priority 2 was confirmed, and the task has "
    f"priority {priority}; a task accepted after its group's cancellation (status {statuses[1]}) "
    f"was read back is {state}",
)
