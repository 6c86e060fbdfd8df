"""A return to the history from before a forced recovery must repeat no pick (P3, OPS-5, OPS-13).

Brains 0 and 1 fail, brain 2 is force-recovered, and the site works. Brain 2 then fails for good,
and brains 0 and 1 are repaired with intact disks. `ledger status` shows that they wait for brain 2,
so the operator runs `declare-lost`, as the runbook says. No disk was rolled back. The records in
revoked_keys/ and both arms' journals show the forced generation. The command may be refused, or the
site may hold its tasks; no item may move twice. Control input: `force-recover` in place of
`declare-lost`.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, Cluster, summarize_command
from recovery_support import (
    list_repeated_tasks,
    pick_once_with_each_arm,
    read_site_status,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
pick_once_with_each_arm(cluster, "first")
cluster.kill_arms()
task_ids = cluster.submit_tasks("order", 6)
time.sleep(0.5)

cluster.kill_brains(0, 1)
time.sleep(2)
cluster.run_command("ledger", "force-recover", SITE, "--accept-data-loss")
start_suction_arms(cluster, 0, 1)
resume_site(cluster)
cluster.wait_for_picks(task_ids)
forced_generation = read_site_status(cluster)["generation"]
time.sleep(1)
cluster.kill_arms()
cluster.kill_brains(2)

cluster.start_brain(0)
cluster.start_brain(1)
time.sleep(3)
print(cluster.run_command("ledger", "status", SITE).stdout)
print(
    "records:", sorted(path.name for path in (cluster.directory / "secrets/revoked_keys").iterdir())
)
arguments = (
    ("force-recover", SITE, "--accept-data-loss")
    if IS_CONTROL
    else ("declare-lost", SITE, 2, "--disks-not-rolled-back")
)
result = cluster.run_command("ledger", *arguments, check=False)
if result.returncode > 0:
    finish_case(True, f"{arguments[0]} was refused: {summarize_command(result)}")
start_suction_arms(cluster, 0, 1)
has_hold = read_site_status(cluster)["hold"] is not None
if has_hold:
    resume_site(cluster)
wait_until(lambda: len(list_repeated_tasks(cluster)) == len(task_ids), 10, 0.2)
status = read_site_status(cluster)
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    not repeated_ids,
    f"{len(repeated_ids)} of {len(task_ids)} items moved twice after {arguments[0]};"
    f" hold={has_hold}, alarms={status['alarms']}, generation went from {forced_generation} to"
    f" {status['generation']}",
)
