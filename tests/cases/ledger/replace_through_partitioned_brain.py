"""`ledger replace` finishes although the CLI first selects a brain that reaches no replica (OPS-3).

Brain 2, which is replaced, answers the CLI, but its messages to the others are held. The CLI
selects a brain at random, so the command runs 16 times. CASE_CONTROL=1 holds no message.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, summarize_command
from ledger_support import FaultCluster

cluster = FaultCluster(4)
links = [cluster.add_link(2, receiver_id) for receiver_id in (0, 1, 3)]
cluster.start_brains()
for link in links:
    link.is_blocked = not IS_CONTROL
for _ in range(16):
    result = cluster.run_command("ledger", "replace", SITE, 2, 3, "--timeout", 10, check=False)
    if result.returncode != 0:
        break
finish_case(result.returncode == 0, f"the last ledger replace had {summarize_command(result)}")
