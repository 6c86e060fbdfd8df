"""A long poll waits only while the feed has no new entry, after a restore too (TASK-20).

A follower has read 200 picks that a restore erases and the arm reports again. One new pick
follows. While another client waits at the end of the feed, a request with the stored cursor and
wait=30 must return that pick within 1 s.

Control: the request has wait=0.
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster, start_concurrent_calls
from recovery_support import restore_backup, resume_site, start_suction_arms

MAX_RESPONSE_TIME_S = 1

cluster = Cluster(3)
cluster.start_brains()
start_suction_arms(cluster, 0, 1)
cluster.wait_for_cloud_control()
backup_path = cluster.directory / "north.backup"
cluster.run_command("ledger", "backup", SITE, backup_path)
cluster.wait_for_picks(cluster.submit_tasks("erased", 200), timeout_s=60)
cursor = cluster.read_picks()[-1]["cursor"]
restore_backup(cluster, backup_path)
resume_site(cluster)
expected_ids = cluster.submit_tasks("new", 1)
cluster.wait_for_picks(expected_ids)
start_concurrent_calls(
    lambda _: cluster.send_request("GET", f"{SITE_PATH}/picks?after=end&wait=60", timeout_s=70), 2
)
time.sleep(0.2)
wait_s, start_time = 0 if IS_CONTROL else 30, time.monotonic()
page = cluster.call_api("GET", f"{SITE_PATH}/picks?after={cursor}&wait={wait_s}", timeout_s=40)
elapsed_s = time.monotonic() - start_time
task_ids = [pick["task_id"] for pick in page["picks"]]
finish_case(
    task_ids == expected_ids and elapsed_s < MAX_RESPONSE_TIME_S,
    f"wait={wait_s} returned {task_ids}, saved before the request, after {elapsed_s:.1f} s",
)
