"""A replica with an empty disk must catch up over a link of 10 Mbit/s (LED-3, LED-8, OPS-3).

The state has about 16 MiB, which that link carries in 14 s. The replica gets 100 s.
CASE_CONTROL=1 uses 100 Mbit/s.
"""

import os
import shutil
import time

from case_harness import IS_CONTROL, finish_case, set_case_timeout, wait_until
from cluster_harness import SITE_PATH, format_counts
from ledger_support import FaultCluster

RATE_MBIT_S = float(os.environ.get("CASE_RATE_MBIT_S", 100 if IS_CONTROL else 10))

set_case_timeout(150)
cluster = FaultCluster(3)
links = [cluster.add_link(sender_id, 2) for sender_id in (0, 1)]
cluster.start_brains()
for index in range(4):
    cluster.submit_tasks(f"batch-{index}", 1000, payload="x" * 4000)

cluster.kill_brains(2)
shutil.rmtree(cluster.get_data_directory(2))
cluster.get_leader()
for link in links:
    link.rate_bit_s = RATE_MBIT_S * 1e6
    link.forwarded_byte_count = 0
cluster.start_brain(2)
start_time = time.monotonic()
time.sleep(1)
statuses = []


def has_caught_up():
    statuses.append(cluster.send_request("GET", f"{SITE_PATH}/tasks/batch-0-0", brain_id=2).status)
    return cluster.is_ready(2)


is_ready = wait_until(has_caught_up, 100, 0.5)
finish_case(
    is_ready,
    f"at {RATE_MBIT_S:g} Mbit/s the replica is {'ready' if is_ready else 'not ready'} after "
    f"{time.monotonic() - start_time:.0f} s; it has started "
    f"{cluster.read_brain_log(2).count('copying a snapshot')} transfers and received "
    f"{sum(link.forwarded_byte_count for link in links) >> 20} MiB for a state of 16 MiB; "
    f"task reads through its brain: {format_counts(statuses)}",
)
