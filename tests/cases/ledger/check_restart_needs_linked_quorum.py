"""`brain check-restart` must refuse if only one remaining member could win an election (OPS-20).

Of five members, the leader reaches all. Among the other four, only one reaches the rest, so no
leader is elected if another of them has the longest log. Control input: all links work.
"""

import itertools
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import summarize_command
from ledger_support import FaultCluster

cluster = FaultCluster(5)
for pair in itertools.permutations(cluster.brain_ids, 2):
    cluster.add_link(*pair)
cluster.start_brains()
cluster.run_command("ledger", "set-members", "north", "0,1,2,3,4")
leader_id = cluster.get_leader()[0]
hub_id = (leader_id + 1) % 5
for pair, link in cluster.links.items():
    link.is_blocked = leader_id not in pair and hub_id not in pair and not IS_CONTROL
time.sleep(6)
result = cluster.run_command("brain", "check-restart", leader_id, "--timeout", 5, check=False)
finish_case(
    result.returncode == 0 if IS_CONTROL else "do not reach each other" in result.stderr,
    f"check-restart had {summarize_command(result)}",
)
