"""At ledger version 3, each confirmed cancel, enroll and disable has an audit entry (SEC-10).

The three replicas run this release. A fourth brain, which only forwards requests, still runs the
release in the second argument. A refusal is accepted.
Control input: the requests go to a brain of this release.
"""

from case_harness import (
    IS_CONTROL,
    PROJECT,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from cluster_harness import SITE, SITE_PATH, Cluster


def has_audit_log():
    replicas = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"]
    return all((replica["ledger_version"] or 0) >= 3 for replica in replicas)


cluster = Cluster(4, project=get_released_project())
cluster.start_brain(3)
cluster.project = PROJECT
cluster.start_brains()
require_condition(wait_until(has_audit_log, 15), "the site lacks ledger_version=3 after 15 s")
[task_id] = cluster.submit_tasks("order", 1)
api_url = f"http://127.0.0.1:{cluster.get_api_port(0 if IS_CONTROL else 3)}"
confirmed_actions = [
    f"{group}.{action}"
    for group, action, target in (
        ("task", "cancel", task_id),
        ("robot", "enroll", 7),
        ("robot", "disable", 7),
    )
    if cluster.run_command(group, action, SITE, target, "--api", api_url, check=False).returncode
    == 0
]
entries = cluster.call_api("GET", f"{SITE_PATH}/audit")["entries"]
audited_actions = [entry["action"] for entry in entries]
finish_case(
    audited_actions == confirmed_actions,
    f"the confirmed actions are {confirmed_actions}; the audit log has {audited_actions}",
)
