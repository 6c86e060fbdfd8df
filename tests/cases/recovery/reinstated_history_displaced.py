"""A reinstated and resumed ledger must not lose to the history that it replaced (P5, LED-1, OPS-7,
OPS-13).

Brain 2 is force-recovered by mistake, and brains 0 and 1 quarantine their stores. The operator
returns the site to their history as docs/operations/ledger_operations.md describes: stop all
replicas, reinstate both stores, start only those brains, `declare-lost`, update `replicas`, and
`ledger resume`. The site accepts tasks. After a power cut all three machines start. Every accepted
task must still exist. Control input: brain 2 starts while brains 0 and 1 keep running.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from recovery_support import read_site_status, resume_site

cluster = Cluster(3)
cluster.start_brains()
cluster.submit_tasks("first", 2)
cluster.kill_brains(0, 1)
time.sleep(2)
cluster.run_command("ledger", "force-recover", SITE, "--accept-data-loss")
resume_site(cluster)
for brain_id in (0, 1):
    cluster.start_brain(brain_id)
    require_condition(
        wait_until((cluster.get_data_directory(brain_id) / "site-0.quarantined-1").exists, 15),
        f"brain {brain_id} did not quarantine its store",
    )

cluster.kill_brains()
for brain_id in (0, 1):
    cluster.run_command(
        "ledger",
        "reinstate",
        SITE,
        1,
        "--id",
        brain_id,
        "--data-directory",
        cluster.get_data_directory(brain_id),
    )
    cluster.start_brain(brain_id)
time.sleep(2)
cluster.run_command("ledger", "declare-lost", SITE, 2, "--disks-not-rolled-back")
cluster.change_settings(replicas=[0, 1])
resume_site(cluster)
reinstated_generation = read_site_status(cluster)["generation"]
task_ids = cluster.submit_tasks("order", 20)
time.sleep(15)

if not IS_CONTROL:
    cluster.kill_brains()
for brain_id in set(cluster.brain_ids) - set(cluster.brains):
    cluster.start_brain(brain_id)
time.sleep(6)
print(cluster.run_command("ledger", "status", SITE).stdout)
tasks = cluster.read_tasks()
status = read_site_status(cluster)
lost_count = sum(task_id not in tasks for task_id in task_ids)
finish_case(
    lost_count == 0,
    f"{lost_count} of {len(task_ids)} accepted tasks are gone; the generation went from "
    f"{reinstated_generation} to {status['generation']}, hold={status['hold'] is not None}, "
    f"members={cluster.call_api('GET', f'{SITE_PATH}/ledger')['members']}",
)
