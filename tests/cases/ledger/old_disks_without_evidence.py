"""Disks from before a member change must not start a second ledger (P5).

The site moves from brains 0, 1 and 2 to 2, 3 and 4, and accepts tasks. All brains stop. The first
three return from images of their data and secrets from before the change, so nothing that runs
knows of it. Control input: all five return with their current disks.
"""

import shutil

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, Cluster

DIRECTORY_NAMES = ("data", "secrets")

cluster = Cluster(5)
cluster.start_brains()
cluster.run_command("ledger", "set-members", SITE, "0,1,2")
cluster.submit_tasks("first", 1)
cluster.kill_brains()
for name in DIRECTORY_NAMES:
    shutil.copytree(cluster.directory / name, cluster.directory / f"old-{name}")
cluster.start_brains()
cluster.run_command("ledger", "set-members", SITE, "2,3,4")
task_ids = cluster.submit_tasks("tote", 3)
cluster.kill_brains()
if not IS_CONTROL:
    for name in DIRECTORY_NAMES:
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"old-{name}").rename(cluster.directory / name)
for brain_id in range(5 if IS_CONTROL else 3):
    cluster.start_brain(brain_id)
tasks = wait_until(lambda: cluster.read_tasks_if_available(2), 30)
if not tasks:
    finish_case(not IS_CONTROL, "the site does not answer")
lost_ids = set(task_ids) - set(tasks)
finish_case(not lost_ids, f"the site answers, and lacks {len(lost_ids)} accepted tasks")
