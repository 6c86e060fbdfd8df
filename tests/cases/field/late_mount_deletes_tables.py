"""A data volume that is mounted after its brain has started loses nothing (LED-1, LED-6, P3, P5).

After a power cut, every brain starts before its data volume is mounted, and waits on the empty
mount point. The volumes are then mounted, intact, and the brains are restarted with SIGTERM. Every
accepted task and saved pick must be there. A brain may also refuse to start, or exit, while its
volume is absent.

Control: the brains are stopped before the volumes are mounted, and not after it.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster
from field_support import bind_mount, enter_mount_namespace, unmount_path

enter_mount_namespace()
cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0)
picked_ids = cluster.submit_tasks("picked", 2)
cluster.wait_for_picks(picked_ids)
cluster.kill_arms()
queued_ids = cluster.submit_tasks("queued", 200)
# A restart writes table files, as any 16 MiB of commands do.
cluster.kill_brains()
cluster.start_brains()
cluster.kill_brains()

mount_point, volume_directory = cluster.directory / "data", cluster.directory / "volume"
mount_point.rename(volume_directory)
mount_point.mkdir()
table_paths = require_condition(
    list(volume_directory.glob("*/site-0/*.sst")), "the stores have no table file"
)


def terminate_brains():
    for brain in cluster.brains.values():
        brain.terminate()
    for brain_id in list(cluster.brains):
        cluster.brains.pop(brain_id).wait(30)


def has_started_or_exited(brain_id):
    return (
        cluster.brains[brain_id].poll() is not None
        or cluster.send_request("GET", "/healthz", brain_id=brain_id).status == 200
    )


for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
wait_until(lambda: all(map(has_started_or_exited, cluster.brain_ids)), 10)
if IS_CONTROL:
    terminate_brains()
bind_mount(volume_directory, mount_point)
terminate_brains()
deleted_count = sum(not path.exists() for path in table_paths)

for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
wait_until(lambda: all(map(cluster.is_ready, cluster.brain_ids)), 10)
tasks = cluster.read_tasks_if_available(0) or {}
pick_count = sum(tasks.get(task_id, {}).get("state") == "picked" for task_id in picked_ids)
task_count = sum(task_id in tasks for task_id in queued_ids)
replicas = (cluster.send_request("GET", f"{SITE_PATH}/ledger").body or {}).get("replicas", [])
cluster.kill_brains()
unmount_path(mount_point)
finish_case(
    pick_count == len(picked_ids) and task_count == len(queued_ids),
    f"{pick_count} of {len(picked_ids)} saved picks and {task_count} of {len(queued_ids)} accepted"
    f" tasks are readable; {deleted_count} of {len(table_paths)} table files on the volumes were"
    " deleted; replicas:"
    f" {sorted({(replica['role'], replica.get('detail') or '') for replica in replicas})}",
)
