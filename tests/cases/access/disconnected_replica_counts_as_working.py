"""A replica that its peers cannot reach must not count as working (MON-12: a missing replica raises
a warning).

One follower's peer port becomes unreachable, as after a firewall change, while its API port still
answers. It receives no more entries, so the site tolerates no further failure. `status` must not
show 3/3 replicas, and an alert of deploy/prometheus/alerts.yml must become pending. Needs the
program `prometheus`. Control: the follower is also restarted, so that its role is `recovering`.
"""

import json
import time

from access_support import Prometheus, TcpProxy
from case_harness import IS_CONTROL, finish_case, require_condition, reserve_ports
from cluster_harness import SITE_PATH, Cluster


def start_brain(brain_id):
    cluster.brains[brain_id] = cluster.start_process(
        f"brain-{brain_id}",
        cluster.project.binary_directory / "fleetbrain",
        "brain",
        "--config",
        cluster.config_path,
        "--id",
        brain_id,
        "--data-directory",
        cluster.get_data_directory(brain_id),
        "--listen-peer",
        f"127.0.0.1:{listen_port + brain_id}",
    )


def get_replica(brain_id):
    return cluster.call_api("GET", "/v1/brain", brain_id=brain_id)["replicas"][0]


cluster = Cluster(3)
listen_port = reserve_ports()
proxies = [
    TcpProxy(cluster.base_port + 3 * brain_id + 1, listen_port + brain_id)
    for brain_id in cluster.brain_ids
]
for brain_id in cluster.brain_ids:
    start_brain(brain_id)
cluster.start_brains()
prometheus = Prometheus(cluster)
time.sleep(3)
initial_alerts = prometheus.list_active_alerts()
leader_id = cluster.get_leader()[0]
follower_id, other_follower_id = (
    brain_id for brain_id in cluster.brain_ids if brain_id != leader_id
)

proxies[follower_id].close_proxy()
if IS_CONTROL:
    cluster.kill_brains(follower_id)
    start_brain(follower_id)
for index in range(20):
    cluster.call_api("POST", f"{SITE_PATH}/robots/{index}/enroll", brain_id=leader_id)
time.sleep(20)

leader, follower = get_replica(leader_id), get_replica(follower_id)
require_condition(
    follower["commit_index"] + 20 <= leader["commit_index"], "the follower still receives entries"
)
status = cluster.run_command("status", "--json", check=False)
replica_text = json.loads(status.stdout)["sites"][0]["replicas"]
new_alerts = prometheus.list_active_alerts() - initial_alerts - {"FleetbrainSlowDisk"}
cluster.kill_brains(other_follower_id)
write_status = cluster.send_request(
    "POST", f"{SITE_PATH}/tasks", {"id": "probe"}, brain_id=leader_id, timeout_s=10
).status
finish_case(
    replica_text != "3/3" and bool(new_alerts),
    f"20 s after the disconnection the follower has role={follower['role']},"
    f" leader={follower['leader']} and commit_index={follower['commit_index']} of"
    f" {leader['commit_index']}; status shows {replica_text} replicas; new pending or firing"
    f" alerts: {sorted(new_alerts) or 'none'}; after one more failure a write gets {write_status}",
)
