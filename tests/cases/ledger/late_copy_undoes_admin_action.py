"""A copy of an action with the same Idempotency-Key must not undo a later action (API-1).

A member change, a drain and a drain's end each succeed, and are then reversed. The first request
arrives once more, as if the network had delayed one of its attempts. Control input: no copies.
"""

import json
import urllib.request

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster


def post_with_key(key, path, body=None):
    request = urllib.request.Request(
        f"http://127.0.0.1:{cluster.get_api_port(0)}{path}",
        json.dumps(body).encode() if body else b"",
        {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": key},
    )
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).close()


def count_audit_entries():
    return len(cluster.call_api("GET", f"{SITE_PATH}/audit")["entries"])


cluster = Cluster(4)
cluster.start_brains()
cluster.submit_tasks("first", 1)
undone_actions = []

change = ("change", f"{SITE_PATH}/ledger/members", {"members": [0, 1, 2, 3]})
post_with_key(*change)
require_condition(wait_until(count_audit_entries, 20), "the member change has no audit entry")
cluster.run_command("ledger", "set-members", SITE, "0,1,2,3")
cluster.run_command("ledger", "set-members", SITE, "0,1,2")
if not IS_CONTROL:
    post_with_key(*change)
if cluster.call_api("GET", f"{SITE_PATH}/ledger")["target_members"] != [0, 1, 2]:
    undone_actions.append("set-members")

for first_action, second_action in (("drain", "resume"), ("resume", "drain")):
    post_with_key("first", f"/v1/brain/{first_action}")
    post_with_key("second", f"/v1/brain/{second_action}")
    if not IS_CONTROL:
        post_with_key("first", f"/v1/brain/{first_action}")
    if cluster.call_api("GET", "/v1/brain")["draining"] != (second_action == "drain"):
        undone_actions.append(second_action)
finish_case(not undone_actions, f"undone_actions={undone_actions}")
