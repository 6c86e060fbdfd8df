"""A leader whose disk hangs in reads must be replaced, and must not count as healthy (OPS-20).

Every read, open and stat below the leader's data directory blocks. Another brain must accept a
task, no check may call the old leader healthy, and it must rejoin when the disk works again.
Control input: the disk works.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH
from ledger_support import OPEN, READ, STAT, FaultCluster


def get_old_leader_health():
    replicas = cluster.get_ledger_status(brain_id=other_id)["replicas"]
    return next(replica["healthy"] for replica in replicas if replica["brain"] == leader_id)


cluster = FaultCluster(3)
cluster.enable_disk_faults()
cluster.start_brains()
leader_id = cluster.get_leader()[0]
other_id = (leader_id + 1) % 3
if not IS_CONTROL:
    cluster.set_disk_fault(leader_id, operation_mask=READ | OPEN | STAT, error_number=0)
    wait_until(lambda: not get_old_leader_health(), 15)
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "during"}, brain_id=other_id)
restart_check = cluster.run_command("brain", "check-restart", other_id, "--timeout", 3, check=False)
verdicts = {
    "readyz": cluster.is_ready(leader_id),
    "ledger_status": get_old_leader_health(),
    "check_restart": restart_check.returncode == 0,
}
cluster.set_disk_fault(leader_id)
require_condition(wait_until(get_old_leader_health, 20), f"brain {leader_id} did not rejoin")
cluster.call_api("GET", f"{SITE_PATH}/tasks/during", brain_id=leader_id)
finish_case(set(verdicts.values()) == {IS_CONTROL}, f"healthy according to {verdicts}")
