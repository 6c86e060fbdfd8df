"""The removal of a dead brain must not stop its site (docs/operations/operations.md, "Remove a
brain").

Brain 2 is a member, and is dead. `brain list` must show its ledger. If its table is deleted all the
same, and another brain restarts, the runbook's `declare-lost` must give the site a leader.

The control replaces the member first, as the guide says.
"""

import json
import re

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster

cluster = Cluster(4)
cluster.start_brains()
cluster.kill_brains(2)
row = json.loads(cluster.run_command("--json", "brain", "list").stdout)[2]
shows_ledger = SITE in str(row.get("ledgers"))
if IS_CONTROL:
    cluster.run_command("ledger", "replace", SITE, 2, 3)
cluster.run_command("brain", "check-restart", 2)
cluster.config_path.write_text(
    re.sub(r"(?m)^\[\[brains\]\]\nid = 2\b.*\n(?:\w.*\n)*", "", cluster.config_path.read_text()))
cluster.change_settings(replicas=[0, 1, 3])
cluster.run_command("config", "reload")
cluster.kill_brains(0)
cluster.start_brain(0)


def has_leader():
    return cluster.send_request("GET", f"{SITE_PATH}/tasks", brain_id=1).status == 200


def declare_lost(brain_id):
    return cluster.run_command(
        "ledger", "declare-lost", SITE, brain_id, "--disks-not-rolled-back", check=False).stderr


refuses_unknown_id = "configured" in declare_lost(9)
error = "" if wait_until(has_leader, 6) else declare_lost(2)
is_available = wait_until(has_leader, 15)
finish_case(shows_ledger and is_available and refuses_unknown_id,
            f"shows_ledger={shows_ledger}, is_available={is_available}, "
            f"refuses_unknown_id={refuses_unknown_id}; {error.strip()}")
