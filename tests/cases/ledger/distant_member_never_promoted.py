"""`ledger replace` must finish on a working site if the new replica keeps up (OPS-3).

Member 2 is dead, and messages to its successor, brain 3, take 100 ms. One client submits about 50
tasks a second. The command gets 30 s. CASE_CONTROL=1 uses 10 ms.
"""

import itertools
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH
from ledger_support import FaultCluster, start_thread


def submit_tasks():
    for index in itertools.count():
        cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": f"task-{index}"})
        time.sleep(0.018)


cluster = FaultCluster(4)
for sender_id in range(3):
    cluster.add_link(sender_id, 3).delay_s = 0.01 if IS_CONTROL else 0.1
cluster.start_brains()
cluster.kill_brains(2)
start_thread(submit_tasks)
time.sleep(1)

start_time = time.monotonic()
result = cluster.run_command(
    "ledger", "replace", SITE, 2, 3, "--timeout", 30, check=False, timeout_s=70
)
duration_s = time.monotonic() - start_time
status = cluster.get_ledger_status()
last_indices = {replica["brain"]: replica["last_index"] for replica in status["replicas"]}
finish_case(
    result.returncode == 0 and status["members"] == [0, 1, 3],
    f"ledger replace ended after {duration_s:.0f} s with exit status {result.returncode} "
    f"({(result.stderr.splitlines() or [None])[-1]}); "
    f"members={status['members']}, last_index by brain: {last_indices}",
)
