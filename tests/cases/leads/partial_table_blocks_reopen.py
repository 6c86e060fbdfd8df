"""A replica must reopen if its disk has space to replay the log, after a killed replay too (LED-5,
docs/design/storage.md).

The free space of brain 2 exceeds its write-ahead log by 3 MiB. The brain is killed during the
replay, and leaves an unreferenced table file, which the next open would delete. It must be ready
within 12 s of its next start. The case needs root, for a tmpfs. Control input: the replay is not
interrupted.
"""

import ctypes
import os
import shutil
import subprocess

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

CLONE_NEWNS = 0x20000

require_condition(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
cluster = Cluster(3)
data_directory = cluster.get_data_directory(2)
shutil.copytree(data_directory, cluster.directory / "initial_data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", data_directory], check=True)
shutil.copytree(cluster.directory / "initial_data", data_directory, dirs_exist_ok=True)
cluster.start_brains()
for batch_index in range(30):
    cluster.call_api(
        "POST",
        f"{SITE_PATH}/tasks",
        {
            "tasks": [
                {"id": f"order-{batch_index}-{index}", "payload": {"text": os.urandom(1000).hex()}}
                for index in range(100)
            ]
        },
    )
cluster.kill_brains(2)

log_bytes = sum(path.stat().st_size for path in data_directory.glob("site-0/*.log"))
(data_directory / "filler").write_bytes(
    bytes(shutil.disk_usage(data_directory).free - log_bytes - (3 << 20))
)
cluster.start_brain(2)
if not IS_CONTROL:
    require_condition(
        wait_until(lambda: shutil.disk_usage(data_directory).free < log_bytes, 10, 0),
        "no replay started",
    )
    cluster.kill_brains(2)
    cluster.start_brain(2)
is_ready = wait_until(lambda: cluster.is_ready(2), 12)
replica = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"][2]
cluster.kill_brains()
subprocess.run(["umount", data_directory])
finish_case(is_ready, f"replica 2 is {replica['role']}: {replica['detail']}")
