"""A host name in openpi_servers must not stop an unrelated brain, a reload, or a connection to a
listening address.

OPS-28 ("a peer's unresolved name does not stop a brain"), OPS-24, POL-11. Brain 0 runs with a hosts
file of its own and without DNS, which needs user namespaces. Three checks: 1. It starts although
the name of brain 1's server does not resolve. 2. It reloads an unchanged file, as a token's
revocation needs, although that name does not resolve. 3. It connects if only the second address of
that name listens, as for "localhost" with ::1 and 127.0.0.1. Control input: each name has one
constant address.
"""

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster
from policy_support import configure_openpi

cluster = Cluster(2)
configure_openpi(cluster, "def compute_actions(observation): return np.zeros((15, 1))")
text = cluster.config_path.read_text()
for brain_id in cluster.brain_ids:
    text = text.replace(
        f"ws://127.0.0.1:{cluster.server_ports[f'{brain_id}-0']}",
        f"ws://gpu-{brain_id}.test:{cluster.server_ports[f'{brain_id}-0']}",
    )
cluster.config_path.write_text(text)
hosts_path, log_path = cluster.directory / "hosts", cluster.directory / "brain-0.log"
(cluster.directory / "nsswitch.conf").write_text("hosts: files\n")
LAUNCHER = [
    "unshare",
    "-rm",
    "sh",
    "-c",
    (
        "mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf "
        '&& RESOLV_MULTI=on exec "$@"'
    ),
    "sh",
]


def write_hosts(own_addresses, peer_addresses=("127.0.0.1",)):
    """Only 127.0.0.1 listens."""
    if IS_CONTROL:
        own_addresses = peer_addresses = ["127.0.0.1"]
    hosts_path.write_text(
        "".join(f"{address} gpu-0.test\n" for address in own_addresses)
        + "".join(f"{address} gpu-1.test\n" for address in peer_addresses)
    )


def restart_brain():
    """Returns "" if brain 0 becomes ready, and otherwise its last error."""
    cluster.kill_brains(0)
    log_path.unlink()
    cluster.start_brain(0, launcher=LAUNCHER)
    if wait_until(lambda: cluster.is_ready(0), 10):
        return ""
    return [line for line in log_path.read_text().splitlines() if "gpu-" in line][-1][-110:]


write_hosts(["127.0.0.1"])
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id, launcher=LAUNCHER)
cluster.start_brains()
write_hosts(["127.0.0.1"], ["127.0.0.2"])
peer_status = cluster.send_request("POST", "/v1/brain/reload", brain_id=0).status
require_condition(peer_status == 200, f"a reload with resolvable names got status {peer_status}")
write_hosts(["127.0.0.1"], [])
response = cluster.send_request("POST", "/v1/brain/reload", brain_id=0)
errors = {"reload": "" if response.status == 200 else f"{response.status} {response.body}"[-200:]}
write_hosts(["::1", "127.0.0.1"])
errors["second address"] = restart_brain()
write_hosts(["127.0.0.1"], [])
errors["start"] = restart_brain()
finish_case(
    not any(errors.values()),
    "; ".join(f"{name}: {error or 'ok'}" for name, error in errors.items()),
)
