"""A journal that was rolled back before a boot must not count as a complete report (OPS-10, P3).

The arm once picks for a forced ledger that is then quarantined, and is restarted as documented.
After a backup it picks three tasks. Its disk is reimaged, and it boots with the running ledger,
which is meant to detect the old journal. Then the backup is restored.
Control input: the arm never works for the forced ledger.
"""

import re
import shutil
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, SITE_PATH, summarize_command
from leads_support import wait_for_any_report
from operator_support import ISOLATED_ID, PartitionedCluster
from recovery_support import (
    count_executions,
    list_repeated_tasks,
    pick_once_with_each_arm,
    restore_backup,
    start_suction_arms,
)


def stop_arm():
    time.sleep(1.5)  # The arm receives the acknowledgements.
    cluster.kill_arms()


def pick_for_forced_ledger():
    """The arm is on the side of ISOLATED_ID, so its credentials temporarily list no other brain."""
    credentials = credentials_path.read_text()
    address = f"127.0.0.1:{cluster.get_peer_port(ISOLATED_ID) - 1}"
    credentials_path.write_text(re.sub(r"127\.0\.0\.1:\d+", address, credentials))
    start_suction_arms(cluster, 0)
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "forced"}, brain_id=ISOLATED_ID)
    api_url = f"http://127.0.0.1:{cluster.get_api_port(ISOLATED_ID)}"
    wait_until(
        lambda: cluster.run_command(
            "ledger", "resume", SITE, "--api", api_url, check=False
        ).returncode
        == 0,
        15,
        0.5,
    )
    require_condition(
        wait_until(lambda: "forced" in count_executions(cluster), 15),
        "the arm picked nothing for the forced ledger within 15 s",
    )
    stop_arm()
    credentials_path.write_text(credentials)


cluster = PartitionedCluster()
cluster.start_brains()
credentials_path, journal_path = cluster.enroll_robot(0)
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "first")
stop_arm()
cluster.start_partition()
time.sleep(3)
require_condition(cluster.force_isolated_recovery().returncode == 0, "force-recover failed")
if not IS_CONTROL:
    pick_for_forced_ledger()
cluster.end_partition()
time.sleep(4)
cluster.start_brains()
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "rejoined")
stop_arm()

image_path = shutil.copy(journal_path, cluster.directory / "journal.image")
task_ids = cluster.submit_tasks("order", 3)
cluster.run_command("ledger", "backup", SITE, "north.backup")
start_suction_arms(cluster, 0)
cluster.wait_for_picks(task_ids)
stop_arm()
shutil.copy(image_path, journal_path)
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "reimaged")

restore_backup(cluster, "north.backup")
listed_robots = wait_for_any_report(cluster)
resume = cluster.run_command("ledger", "resume", SITE, check=False)
wait_until(lambda: len(list_repeated_tasks(cluster)) == len(task_ids), 6)
finish_case(
    not list_repeated_tasks(cluster),
    f"tasks {list_repeated_tasks(cluster)} ran twice; the hold listed {listed_robots}, and "
    f"a resume without accepted robots had {summarize_command(resume)}",
)
