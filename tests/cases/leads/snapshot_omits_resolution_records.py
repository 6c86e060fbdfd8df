"""A replica that has caught up must hold the record of each resolution in `revoked_keys/` (OPS-15).

After the backup, a doubt is resolved as `picked`. Host 2 then gets a new disk, catches up by a
snapshot, and is ready. Later hosts 0 and 1 are lost, and the store of brain 2 is unusable. The
operator collects the records of the remaining host and restores the backup. The task must still be
`picked`. Control input: host 2 gets its new disk before the resolution.
"""

import shutil
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, Cluster
from leads_support import create_resolved_pick
from recovery_support import read_site_status, restore_backup, start_suction_arms, wait_for_reports
from stored_files_harness import count_records


class SeparateHostsCluster(Cluster):
    """Each brain has its own copy of fleetbrain.toml and secrets/. The originals are the
    operator's."""

    def start_brain(self, brain_id):
        host_directory = self.directory / f"host-{brain_id}"
        if not host_directory.exists():
            shutil.copytree(self.directory / "secrets", host_directory / "secrets")
            shutil.copy(self.config_path, host_directory)
        super().start_brain(brain_id, host_directory / "fleetbrain.toml")

    def erase_host(self, brain_id):
        self.kill_brains(brain_id)
        shutil.rmtree(self.directory / f"host-{brain_id}")
        shutil.rmtree(self.get_data_directory(brain_id))


def replace_disk():
    cluster.erase_host(2)
    cluster.start_brains()


cluster = SeparateHostsCluster(3)
cluster.start_brains()
cluster.enroll_robot(0)
cluster.run_command("ledger", "backup", SITE, "north.backup")
if IS_CONTROL:
    replace_disk()
task_id = create_resolved_pick(cluster, "order")
if not IS_CONTROL:
    replace_disk()
cluster.kill_brains(2)  # A restart does not write the records either.
cluster.start_brains()
time.sleep(3)
record_counts = [
    count_records(cluster.get_data_directory(brain_id), ".resolved")
    for brain_id in cluster.brain_ids
]

cluster.erase_host(0)
cluster.erase_host(1)
cluster.kill_brains()
for source in ("data/2", "host-2/secrets"):
    if (record_directory := cluster.directory / source / "revoked_keys").exists():
        shutil.copytree(
            record_directory, cluster.directory / "secrets/revoked_keys", dirs_exist_ok=True
        )
shutil.rmtree(cluster.directory / "host-2")
restore_backup(cluster, "north.backup")
start_suction_arms(cluster, 0)
wait_for_reports(cluster)
state = cluster.get_task(task_id)["state"]
finish_case(
    state == "picked" and all(record_counts),
    f"the resolved task is {state} after the restore, and the site counts"
    f" {read_site_status(cluster)['tasks']['picked']} of 1 picks; the three ready replicas held"
    f" {record_counts} resolution records",
)
