"""`brain check-restart` must exit 1 if the site would lose its quorum (OPS-20).

The link between the two followers has a round trip of 1.4 s; their links to the leader are fast.
If the check allows the leader's restart, the leader gets SIGTERM, and a write must then succeed.
Control input: that link has no delay.
"""

import itertools
import os
import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, summarize_command
from ledger_support import FaultCluster

DELAY_S = 0 if IS_CONTROL else float(os.environ.get("ONE_WAY_DELAY_S", 0.7))
WRITE_TIMEOUT_S = 25


def try_write():
    response = cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": "write-probe"})
    return response.status in (200, 201)


cluster = FaultCluster(3)
for pair in itertools.permutations(cluster.brain_ids, 2):
    cluster.add_link(*pair)
cluster.start_brains()
leader_id = cluster.get_leader()[0]
for pair, link in cluster.links.items():
    if leader_id not in pair:
        link.delay_s = DELAY_S
time.sleep(6)
result = cluster.run_command("brain", "check-restart", leader_id, "--timeout", 2, check=False)
if result.returncode != 0:
    finish_case(not IS_CONTROL, f"check-restart: {summarize_command(result)}")
leader = cluster.brains.pop(leader_id)
leader.terminate()
leader.wait()
start_time = time.monotonic()
has_written = wait_until(try_write, WRITE_TIMEOUT_S)
finish_case(
    has_written,
    f"check-restart exited 0 with a one-way delay of {DELAY_S} s; has_written={has_written}"
    f" after {time.monotonic() - start_time:.1f} s",
)
