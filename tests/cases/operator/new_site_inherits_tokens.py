"""A new site inherits no key of a removed site (docs/operations/operations.md, "Add a site").

A token is limited to the site south. South is removed as the guide says, and a new site gets the
same name. `site add` must name the old token and refuse, and the token must not submit a task to
the site that is added after its revocation.

The control gives the new site another name.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster

cluster = Cluster(3)
cluster.start_brains()
original_text = cluster.config_path.read_text()


def add_site(name):
    cluster.run_command("site", "add", name)
    cluster.run_command("config", "reload")
    cluster.run_command("ledger", "bootstrap", name)


add_site("south")
token = cluster.run_command(
    "token", "create", "old-tenant", "--role", "submit", "--site", "south").stdout.strip()
cluster.config_path.write_text(original_text)
cluster.run_command("config", "reload")
has_warning = "old-tenant" in cluster.run_command("config", "check").stdout
name = "west" if IS_CONTROL else "south"
if "old-tenant" in cluster.run_command("site", "add", name, check=False).stderr:
    cluster.run_command("token", "revoke", "old-tenant")
cluster.config_path.write_text(original_text)
add_site(name)
status = cluster.send_request("POST", f"/v1/sites/{name}/tasks", {"id": "t"}, token=token).status
finish_case(status in (401, 403) and has_warning,
            f"the old token gets status={status} at the new site; has_warning={has_warning}")
