"""Shared by the cases on a mistaken forced recovery: a cluster whose brain 2 can be cut off."""

import shutil
import time

from access_support import TcpProxy
from case_harness import require_condition, reserve_ports, wait_until
from cluster_harness import SITE, SITE_PATH, Cluster

ISOLATED_ID = 2


class PartitionedCluster(Cluster):
    """Three brains. The peer connections to and from ISOLATED_ID pass through proxies."""

    def __init__(self, **options):
        super().__init__(3, **options)
        self.proxy_base_port = reserve_ports()
        self.end_partition()

    def get_peer_port(self, brain_id):
        return self.get_api_port(brain_id) - 1

    def start_partition(self):
        for proxy in self.proxies:
            proxy.close_proxy()

    def end_partition(self):
        self.proxies = [
            TcpProxy(self.proxy_base_port + brain_id, self.get_peer_port(brain_id))
            for brain_id in self.brain_ids
        ]

    def start_brain(self, brain_id, launcher=()):
        text = self.config_path.read_text()
        for peer_id in self.brain_ids:
            if (peer_id == ISOLATED_ID) != (brain_id == ISOLATED_ID):
                text = text.replace(
                    f':{self.get_peer_port(peer_id)}"', f':{self.proxy_base_port + peer_id}"'
                )
        config_path = self.directory / f"brain-{brain_id}.toml"
        config_path.write_text(text)
        super().start_brain(brain_id, config_path, launcher)

    def force_isolated_recovery(self):
        """Returns the result of `ledger force-recover` through ISOLATED_ID."""
        return self.run_command(
            "ledger",
            "force-recover",
            SITE,
            "--accept-data-loss",
            "--api",
            f"http://127.0.0.1:{self.get_api_port(ISOLATED_ID)}",
            check=False,
        )

    def list_quarantining_brains(self):
        replicas = self.call_api("GET", f"{SITE_PATH}/ledger")["replicas"]
        return [replica["brain"] for replica in replicas if replica["quarantined_stores"]]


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

    def replace_isolated_brain(self, forces_recovery):
        """Cuts ISOLATED_ID off, and lets the running quorum replace it with brain 3."""
        self.start_partition()
        time.sleep(3)
        if forces_recovery:
            status = self.force_isolated_recovery().returncode
            require_condition(status == 0, f"force-recover exited with status={status}")
        api_url = f"http://127.0.0.1:{self.get_api_port(0)}"
        self.run_command("ledger", "replace", SITE, ISOLATED_ID, 3, "--api", api_url)
        self.change_settings(replicas=[0, 1, 3])

    def choose_first_history(self):
        """Runs `ledger choose` once the status asks for it. Returns the replicas of that status."""

        def find_waiting_replicas():
            replicas = self.call_api("GET", f"{SITE_PATH}/ledger")["replicas"]
            details = [str(replica["detail"]) for replica in replicas if not replica["generation"]]
            return sum("ledger choose" in detail for detail in details) == 3 and replicas

        replicas = require_condition(
            wait_until(find_waiting_replicas, 15), "no status names `ledger choose` within 15 s"
        )
        self.run_command("ledger", "choose", SITE, 0)
        return replicas
