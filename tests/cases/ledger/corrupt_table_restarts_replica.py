"""A checksum mismatch that a compaction finds must quarantine the store (LED-6, LED-3).

One bit flips in a table file of replica 2, in old log entries that no request reads. Restarts add
table files until RocksDB compacts them. Within 40 s of light traffic the replica must have caught
up and stopped failing. CASE_CONTROL=1 leaves the file intact.
"""

import itertools
import os
import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster, format_counts
from ledger_support import start_thread


def submit_tasks():
    for index in itertools.count():
        cluster.send_request("POST", f"{SITE_PATH}/tasks", {"id": f"task-{index}"}, brain_id=0)
        time.sleep(0.2)


def get_replica():
    return cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"][2]


cluster = Cluster(3)
cluster.start_brains()
old_tasks = [{"id": f"old-{index}", "payload": os.urandom(2000).hex()} for index in range(50)]
for _ in range(60):
    cluster.call_api("POST", f"{SITE_PATH}/tasks", {"tasks": old_tasks})
start_thread(submit_tasks)
store_path = cluster.get_data_directory(2) / "site-0"
for restart_index in range(3):
    time.sleep(0.5)
    cluster.kill_brains(2)
    if restart_index == 1 and not IS_CONTROL:
        table_path = max(store_path.glob("*.sst"), key=lambda path: path.stat().st_size)
        content = bytearray(table_path.read_bytes())
        content[len(content) * 3 // 4] ^= 1
        table_path.write_bytes(content)
    cluster.start_brain(2)
    wait_until(lambda: cluster.is_ready(2), 3)

time.sleep(30)
replicas = []
for _ in range(200):
    replicas.append(get_replica())
    time.sleep(0.05)
roles = [replica["role"] for replica in replicas]
detail = next((replica["detail"] for replica in replicas if replica["role"] == "stopped"), None)
finish_case(
    set(roles) <= {"leader", "follower"},
    f"30-40 s after the last restart the replica's role was {format_counts(roles)}, with"
    f" {len(replicas[-1]['quarantined_stores'])} quarantined stores and"
    f" {len(list(store_path.glob('*.sst')))} table files, after"
    f" {(cluster.directory / 'brain-2.log').read_text().count('replica stopped')} logged stops;"
    f" detail: {str(detail)[:80]}",
)
