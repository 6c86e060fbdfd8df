"""`ledger replace` must not report success for an OLD brain that has never been a member.

The members are 0, 1, 2. The operator swaps the arguments (3 2), or mistypes OLD (77 1).
Nothing is replaced, so the command must fail or say so.

The control passes 2 3.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster

cluster = Cluster(4)
cluster.start_brains()
silent_ids = []
for old_id, new_id in [(2, 3)] if IS_CONTROL else [(3, 2), (77, 1)]:
    result = cluster.run_command("ledger", "replace", SITE, old_id, new_id, check=False)
    is_unchanged = cluster.call_api("GET", f"{SITE_PATH}/ledger")["members"] == [0, 1, 2]
    if result.returncode == 0 and is_unchanged and "already" not in result.stdout + result.stderr:
        silent_ids.append((old_id, new_id))
finish_case(not silent_ids, f"arguments that silently change nothing: {silent_ids}")
