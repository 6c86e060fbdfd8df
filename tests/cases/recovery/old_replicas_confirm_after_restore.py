"""Old replicas that are switched on after a restore must confirm nothing before they quarantine
their stores (OPS-7, P5).

Brains 0-2 hold the site and go down together. The site is restored on brains 3-5, and resumed. The
old machines later return, with the configuration file that they had. The restored ledger runs
throughout, and every brain can reach every other. A client that lists the old brains among its URLs
submits tasks meanwhile. Every accepted task must exist afterwards. The fault is a race, so the case
makes up to 8 trials. Control input: the old machines have the new `replicas`.
"""

import random
import shutil
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster, start_concurrent_calls
from recovery_support import resume_site

OLD_IDS, NEW_IDS = [0, 1, 2], [3, 4, 5]
MAX_TRIAL_COUNT = 8


def submit_through_brain(brain_id):
    """Returns the accepted ids of 3 s of submissions, at most 100 a second."""
    accepted_ids, deadline = [], time.monotonic() + 3
    while time.monotonic() < deadline:
        task_id = f"order-{trial_number}-{brain_id}-{len(accepted_ids)}"
        if cluster.send_request(
            "POST", f"{SITE_PATH}/tasks", {"id": task_id}, brain_id=brain_id
        ).status in (200, 201):
            accepted_ids.append(task_id)
        time.sleep(0.01)
    return accepted_ids


cluster = Cluster(6, settings={"replicas": OLD_IDS})
shutil.rmtree(cluster.directory / "data")
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
cluster.run_command("ledger", "bootstrap", SITE)
cluster.submit_tasks("first", 2)
cluster.run_command("ledger", "backup", SITE, "north.backup")
cluster.kill_brains()

old_data_directory = shutil.copytree(cluster.directory / "data", cluster.directory / "old_data")
old_config_path = shutil.copy(cluster.config_path, cluster.directory / "old.toml")
cluster.change_settings(replicas=NEW_IDS)
for brain_id in NEW_IDS:
    cluster.run_command(*cluster.prepare_restore("north.backup", brain_id))
    cluster.start_brain(brain_id)
resume_site(cluster)
time.sleep(15)

for trial_number in range(1, MAX_TRIAL_COUNT + 1):
    threads, results = start_concurrent_calls(submit_through_brain, len(OLD_IDS))
    for brain_id in OLD_IDS:
        cluster.start_brain(brain_id, None if IS_CONTROL else old_config_path)
    for thread in threads:
        thread.join()
    tasks = cluster.read_tasks(brain_id=NEW_IDS[0])
    accepted_ids = [task_id for task_ids in results for task_id in task_ids]
    if lost_count := sum(task_id not in tasks for task_id in accepted_ids):
        break
    cluster.kill_brains(*OLD_IDS)
    for brain_id in OLD_IDS:  # The next trial starts from the same state.
        shutil.rmtree(cluster.get_data_directory(brain_id))
        shutil.copytree(old_data_directory / str(brain_id), cluster.get_data_directory(brain_id))
    time.sleep(random.uniform(3, 4))
finish_case(
    lost_count == 0,
    f"{lost_count} of {len(accepted_ids)} accepted tasks do not exist in trial {trial_number}",
)
