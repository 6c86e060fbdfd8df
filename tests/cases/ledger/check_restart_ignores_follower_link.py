"""`brain check-restart` must refuse a restart that stops the site (OPS-20).

The two followers cannot connect to each other, as after a wrong firewall rule. Both reach the
leader, so the site works. If the command approves the leader's restart, the case stops that brain
with SIGTERM, as for a reboot of its host. The site must then accept a task within 15 s.
Control input: the followers can connect to each other.
"""

import itertools
import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, SITE_PATH, summarize_command
from ledger_support import FaultCluster

cluster = FaultCluster(3)
for sender_id, receiver_id in itertools.permutations(cluster.brain_ids, 2):
    cluster.add_link(sender_id, receiver_id)
cluster.start_brains()
leader_id, _ = cluster.get_leader()
for brain_ids, link in cluster.links.items():
    link.is_blocked = leader_id not in brain_ids and not IS_CONTROL
time.sleep(8)
cluster.submit_tasks("before", 1)
result = cluster.run_command("brain", "check-restart", leader_id, "--timeout", 3, check=False)
if result.returncode != 0:
    finish_case(not IS_CONTROL, f"check-restart had {summarize_command(result)}")
process = cluster.brains.pop(leader_id)
process.terminate()
process.wait()
has_answered = wait_until(
    lambda: cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": "after"}).status
    in (200, 201),
    15,
)
print(cluster.run_command("ledger", "status", SITE).stdout)
finish_case(
    has_answered,
    f"check-restart approved brain {leader_id}; without it the site"
    f" {'accepts a task' if has_answered else 'accepts no task for 15 s'}",
)
