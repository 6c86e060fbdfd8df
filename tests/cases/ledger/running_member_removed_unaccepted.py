"""Going from 3 members to 2 needs --accept-no-fault-tolerance if a running member is removed
(OPS-4).

Member 2 of 0,1,2 is down for a restart, and `set-members 0,2` drops the running member 1.
CASE_CONTROL=1 leaves member 2 running.
"""

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster, summarize_command


def get_members():
    return cluster.call_api("GET", f"{SITE_PATH}/ledger")["members"]


cluster = Cluster(3)
cluster.start_brains()
if not IS_CONTROL:
    cluster.kill_brains(2)
cluster.submit_tasks("task", 1)
result = cluster.run_command("ledger", "set-members", SITE, "0,2", "--timeout", 3, check=False)
cluster.start_brains()
wait_until(lambda: get_members() != [0, 1, 2], 5)
members = get_members()
finish_case(
    members == [0, 1, 2],
    f"set-members 0,2 without the flag: {summarize_command(result)}; "
    f"with all three brains running, the members are {members}",
)
