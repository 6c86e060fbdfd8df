"""A token can be revoked after an openpi server's name has moved to another address (SEC-3, OPS-24,
OPS-28).

The servers restart with other IP addresses under the same names. fleetbrain.toml does not change.
The operator then revokes a token as docs/operations/operations.md says. The reload must succeed,
and the token must get 401.

Control: the addresses stay.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster, format_counts
from field_support import enter_mount_namespace, use_named_openpi_servers

enter_mount_namespace()
cluster = Cluster(3)
hosts_path = use_named_openpi_servers(cluster)
token = cluster.run_command("token", "create", "wms", "--role", "submit").stdout.strip()
for brain_id in cluster.brain_ids:
    cluster.start_brain(brain_id)
cluster.call_api("POST", f"{SITE_PATH}/tasks", {"id": "before"}, token=token)

if not IS_CONTROL:
    hosts_path.write_text(hosts_path.read_text().replace("127.0.0.1", "127.0.0.2"))
cluster.run_command("token", "revoke", "wms")
reload_result = cluster.run_command("config", "reload", "--timeout", 3, check=False)
print(reload_result.stdout, reload_result.stderr)
statuses = [
    cluster.send_request(
        "POST", f"{SITE_PATH}/tasks", {"id": f"after-{brain_id}"}, brain_id=brain_id, token=token
    ).status
    for brain_id in cluster.brain_ids
]
finish_case(
    reload_result.returncode == 0 and set(statuses) == {401},
    f"`config reload` has exit status {reload_result.returncode}; the revoked token gets"
    f" {format_counts(statuses)}",
)
