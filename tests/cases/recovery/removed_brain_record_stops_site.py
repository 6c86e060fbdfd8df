"""A healthy site must restart by itself after a power cut, once all its members run (LED-1).

Each brain has its own copy of secrets/, as on separate machines. Brain 2 is cut off and
force-recovered by mistake. The running quorum replaces it with brain 3, and `replicas` is updated.
The partition ends, and brain 2 quarantines its history. The site works, and later every brain
restarts. Control input: the partition has no forced recovery.
"""

import shutil
import time

from case_harness import IS_CONTROL, finish_case, require_condition, reserve_ports, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster
from operator_support import ISOLATED_ID, PartitionedCluster


class SeparateSecretsCluster(Cluster):
    def start_brain(self, brain_id, config_path, launcher=()):
        host_directory = self.directory / f"host-{brain_id}"
        if not host_directory.exists():
            shutil.copytree(self.directory / "secrets", host_directory / "secrets")
        super().start_brain(brain_id, shutil.copy(config_path, host_directory), launcher)


class FourBrainCluster(PartitionedCluster, SeparateSecretsCluster):
    def __init__(self):
        Cluster.__init__(self, 4)
        self.proxy_base_port = reserve_ports()
        self.end_partition()


cluster = FourBrainCluster()
cluster.start_brains()
cluster.submit_tasks("before", 3)
cluster.start_partition()
time.sleep(3)
if not IS_CONTROL:
    require_condition(cluster.force_isolated_recovery().returncode == 0, "force-recover failed")
api_url = f"http://127.0.0.1:{cluster.get_api_port(0)}"
cluster.run_command("ledger", "replace", SITE, ISOLATED_ID, 3, "--api", api_url)
cluster.change_settings(replicas=[0, 1, 3])
cluster.end_partition()
time.sleep(10)
cluster.submit_tasks("after", 3)
print(sorted(path.name for path in cluster.get_data_directory(ISOLATED_ID).glob("*/*")))

cluster.kill_brains()
for brain_id in (ISOLATED_ID, 0, 1, 3):
    cluster.start_brain(brain_id)
is_available = bool(wait_until(lambda: cluster.read_tasks_if_available(0), 20))
print(cluster.run_command("ledger", "status", SITE).stdout)
detail = cluster.call_api("GET", f"{SITE_PATH}/ledger")["replicas"][0]["detail"]
finish_case(is_available, f"is_available={is_available} after the restart; detail={detail}")
