"""A copy of an action without an Idempotency-Key must not undo a later action.

A member change and a drain each succeed, and are then reversed. The first request arrives once
more, as if the network had delayed one of its attempts. Control input: no copies.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster


def send_copy(path: str, body: object) -> None:
    if not IS_CONTROL:
        cluster.send_request("POST", path, body)


cluster = Cluster(4)
cluster.start_brains()
cluster.submit_tasks("first", 1)

change = (f"{SITE_PATH}/ledger/members", {"members": [0, 1, 2, 3]})
cluster.call_api("POST", *change)
require_condition(wait_until(lambda: cluster.call_api("GET", f"{SITE_PATH}/audit")["entries"], 20),
                  "the member change has no audit entry")
cluster.run_command("ledger", "set-members", SITE, "0,1,2,3")
cluster.run_command("ledger", "set-members", SITE, "0,1,2")
send_copy(*change)
members = cluster.call_api("GET", f"{SITE_PATH}/ledger")["target_members"]

for action in ("drain", "drain", "resume"):
    cluster.call_api("POST", f"/v1/brain/{action}")
send_copy("/v1/brain/drain", None)
is_draining = cluster.call_api("GET", "/v1/brain")["draining"]
finish_case(members == [0, 1, 2] and not is_draining, f"members={members} draining={is_draining}")
