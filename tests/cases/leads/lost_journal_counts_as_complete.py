"""A journal that was lost after the backup must be listed, whichever generation the backup has
(OPS-10, P3).

Brains 0 and 1 are out of reach for a while. The operator force-recovers brain 2, resumes, and takes
a backup. The old quorum is still alive, so brain 2 quarantines the forced history and the site
continues in generation 0 (OPS-7). The arm then picks four tasks, loses its journal, boots, and
picks again. Every replica is lost, and the newest backup is restored. The arm must be listed as
`incomplete_journal`, and no item may move twice without --accept-unreported. Control input: the
backup is taken a few seconds later, after the forced history has been quarantined.
"""

import signal
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster, summarize_command
from leads_support import wait_for_any_report
from recovery_support import (
    add_task_settings,
    list_repeated_tasks,
    pick_once_with_each_arm,
    restore_backup,
    start_suction_arms,
)

cluster = Cluster(3)
add_task_settings(cluster, max_permit_duration_s=5)
cluster.start_brains()
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "first")
time.sleep(0.5)
cluster.kill_arms()

cluster.kill_brains(2)
cluster.submit_tasks("second", 1)
for brain_id in (0, 1):
    cluster.brains[brain_id].send_signal(signal.SIGSTOP)
cluster.start_brain(2)
time.sleep(2)
cluster.call_api(
    "POST",
    f"{SITE_PATH}/ledger/force-recover",
    {"accept_data_loss": True, "generation": 0},
    brain_id=2,
)
generation = cluster.call_api("GET", f"{SITE_PATH}/status", brain_id=2)["generation"]
cluster.call_api(
    "POST",
    f"{SITE_PATH}/ledger/resume",
    {"generation": generation, "accept_unreported": [0]},
    brain_id=2,
)
if not IS_CONTROL:
    cluster.run_command(
        "--api",
        f"http://127.0.0.1:{cluster.get_api_port(2)}",
        "ledger",
        "backup",
        SITE,
        "north.backup",
    )
cluster.kill_brains(2)
for brain_id in (0, 1):
    cluster.brains[brain_id].send_signal(signal.SIGCONT)
cluster.submit_tasks("third", 1)
cluster.start_brains()
require_condition(
    wait_until((cluster.get_data_directory(2) / "site-0.quarantined-1").exists, 15),
    "brain 2 did not quarantine the forced history",
)
if IS_CONTROL:
    cluster.run_command("ledger", "backup", SITE, "north.backup")

start_suction_arms(cluster, 0)
task_ids = cluster.submit_tasks("order", 4)
cluster.wait_for_picks(task_ids)
cluster.kill_arms()
(cluster.directory / "journal-0").unlink()
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "replaced")

restore_backup(cluster, "north.backup")
listed_robots = wait_for_any_report(cluster)
cluster.submit_tasks("order", 4)
resume = cluster.run_command("ledger", "resume", SITE, check=False)
if resume.returncode > 0:
    finish_case(True, f"the resume was refused, with {listed_robots}: {summarize_command(resume)}")
cluster.wait_for_picks(cluster.submit_tasks("probe", 1))
repeated_ids = [task_id for task_id in list_repeated_tasks(cluster) if task_id in task_ids]
finish_case(
    not repeated_ids,
    f"{len(repeated_ids)} of {len(task_ids)} items moved twice after a resume that accepted no"
    f" robot; listed robots: {listed_robots}; alarms:"
    f" {[cluster.get_task(task_id)['alarm'] for task_id in repeated_ids]}",
)
