"""A replica reopens after a volume is mounted on its directory site-N (docs/design/storage.md,
LED-1).

Each store has a volume of its own. After a power cut the brains start first, and the intact volumes
are mounted 3 s later. A brain that exits is restarted, as by its supervisor. The ledger must return
by itself. CASE_CONTROL=1 puts the volumes on the data directories instead.
"""

import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster
from field_support import bind_mount, enter_mount_namespace, unmount_path

enter_mount_namespace()
cluster = Cluster(3)
cluster.start_brains()
task_ids = cluster.submit_tasks("task", 20)
cluster.kill_brains()

mounts = []
for brain_id in cluster.brain_ids:
    mount_point = cluster.get_data_directory(brain_id) / ("" if IS_CONTROL else "site-0")
    mounts.append((mount_point.rename(cluster.directory / f"volume-{brain_id}"), mount_point))
    mount_point.mkdir()
    cluster.start_brain(brain_id)
time.sleep(3)
for volume_directory, mount_point in mounts:
    bind_mount(volume_directory, mount_point)


def restart_brains_and_read_tasks():
    for brain_id in cluster.brain_ids:
        if cluster.brains[brain_id].poll() is not None:
            cluster.start_brain(brain_id)
    return cluster.read_tasks_if_available(0)


tasks = wait_until(restart_brains_and_read_tasks, 40) or {}
replicas = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"]
cluster.kill_brains()
for _, mount_point in mounts:
    unmount_path(mount_point)
finish_case(
    set(tasks) == set(task_ids),
    f"{len(tasks)} of {len(task_ids)} tasks are readable within 40 s of the mounts; replicas: "
    f"{sorted({(replica['role'], replica.get('detail') or '') for replica in replicas})}",
)
