"""`declare-lost` must elect a leader among reinstated replicas (OPS-13).

Brain 2 is force-recovered by mistake after brain 0 and then brain 1 have stopped, so the store of
brain 0 lacks the last entries. The operator returns the site to their history: stops all replicas,
reinstates both stores, starts only those brains, and declares brain 2 lost.

Control: brains 0 and 1 stop together.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import resume_site

cluster = Cluster(3)
cluster.start_brains()
# If brain 0 leads, this moves the last term's start before the entries that it lacks.
cluster.kill_brains(0)
task_ids = cluster.submit_tasks("first", 2)
cluster.start_brains()
if not IS_CONTROL:
    cluster.kill_brains(0)
for index in range(3):
    task_ids += cluster.submit_tasks(f"later-{index}", 1)
time.sleep(1)
cluster.kill_brains(*set(cluster.brains) - {2})
time.sleep(2)
cluster.run_command("ledger", "force-recover", SITE, "--accept-data-loss")
for brain_id in (0, 1):
    cluster.start_brain(brain_id)
    require_condition(
        wait_until((cluster.get_data_directory(brain_id) / "site-0.quarantined-1").exists, 15),
        f"brain {brain_id} did not quarantine its store",
    )
resume_site(cluster)

cluster.kill_brains()
for brain_id in (0, 1):
    directory = cluster.get_data_directory(brain_id)
    cluster.run_command(
        "ledger", "reinstate", SITE, 1, "--id", brain_id, "--data-directory", directory
    )
    cluster.start_brain(brain_id)
time.sleep(3)
result = cluster.run_command(
    "ledger", "declare-lost", SITE, 2, "--disks-not-rolled-back", check=False
)
finish_case(
    result.returncode == 0 and set(cluster.read_tasks()) == set(task_ids),
    f"`declare-lost` exited with {result.returncode}: {result.stderr[-300:]}",
)
