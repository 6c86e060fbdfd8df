"""A reporting robot keeps a generation from decreasing, with a wrong clock too (OPS-13, OPS-12).

A site is restored on servers whose wall clock is 400 days ahead, and its arm then makes 3 picks.
All servers are lost. Their replacements have a correct clock, and the secrets as of the backup.
The same backup is restored, the arm is switched on with its intact journal, and the operator
follows the checklist. No item may move twice.

Control: the clock is 300 days ahead.
"""

import os
import shutil

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE, Cluster
from recovery_support import (
    DAY_S,
    create_clock_launcher,
    list_repeated_tasks,
    read_site_status,
    restore_backup,
    resume_site,
    start_suction_arms,
)

cluster = Cluster(3)
cluster.start_brains()
start_suction_arms(cluster, 0)
cluster.wait_for_picks(cluster.submit_tasks("before-backup", 1))
backup_path = cluster.directory / "north.backup"
secrets_directory, secrets_copy = cluster.directory / "secrets", cluster.directory / "secrets-copy"
cluster.run_command("ledger", "backup", SITE, backup_path)
shutil.copytree(secrets_directory, secrets_copy)
clock_offset_s = (300 if IS_CONTROL else 400) * DAY_S
os.environ["LD_PRELOAD"] = create_clock_launcher(cluster, clock_offset_s)[1].partition("=")[2]
restore_backup(cluster, backup_path)
resume_site(cluster)
first_generation = read_site_status(cluster)["generation"]
task_ids = cluster.submit_tasks("after-backup", 3)
cluster.wait_for_picks(task_ids)

cluster.kill_arms()
cluster.kill_brains()
shutil.rmtree(secrets_directory)
shutil.copytree(secrets_copy, secrets_directory)
del os.environ["LD_PRELOAD"]
restore_backup(cluster, backup_path)
start_suction_arms(cluster, 0)
wait_until(lambda: read_site_status(cluster)["unreported_robots"] == 0, 15, 0.2)
cluster.submit_tasks("after-backup", 3)
resume_status = cluster.run_command("ledger", "resume", SITE, check=False).returncode
if resume_status == 0:
    cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
generation = read_site_status(cluster)["generation"]
repeated_ids = list_repeated_tasks(cluster)
finish_case(
    not repeated_ids and (generation > first_generation or resume_status != 0),
    f"{len(repeated_ids)} of {len(task_ids)} items moved twice; the generation went from "
    f"{first_generation} to {generation}; `ledger resume` without an accepted robot had "
    f"exit status {resume_status}",
)
