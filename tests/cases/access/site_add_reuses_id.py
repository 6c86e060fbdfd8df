"""The revoked key of a removed site's robot must not work in a site that is added later (SEC-5,
SEC-6, OPS-27).

docs/reference/configuration.md: a site's id is "never reused: robot keys derive from it". A pilot
site with one replica is added, its robot 1 is enrolled and disabled, and its [[sites]] table is
deleted. Then `site add south` follows the guide. If the bootstrap is refused because of the pilot's
store, the operator deletes that store, whose site no longer exists. Control: the pilot's table
stays in the file.
"""

import json
import shutil
import sys

from access_support import stop_brain
from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import Cluster


def add_site(name, *options):
    """Returns the output of `site add`, and the result of `ledger bootstrap`."""
    site = json.loads(cluster.run_command("site", "add", name, "--json", *options).stdout)
    cluster.run_command("config", "reload")
    return site, cluster.run_command("ledger", "bootstrap", name, "--timeout", 5, check=False)


cluster = Cluster(3)
cluster.start_brains()
original_text = cluster.config_path.read_text()
original_paths = set(cluster.directory.glob("data/*/*"))
pilot = add_site("pilot", "--replicas", 1)[0]
cluster.run_command("robot", "enroll", "pilot", 1)
cluster.run_command("robot", "disable", "pilot", 1)
pilot_stores = [
    path
    for path in set(cluster.directory.glob("data/*/*")) - original_paths
    if path.name != "revoked_keys"
]
if not IS_CONTROL:
    cluster.config_path.write_text(original_text)
    cluster.run_command("config", "reload")

south, bootstrap = add_site("south")
if bootstrap.returncode != 0:
    stop_brain(cluster, pilot["replicas"][0])
    for path in pilot_stores:
        shutil.rmtree(path)
    cluster.start_brain(pilot["replicas"][0])
    cluster.run_command("ledger", "bootstrap", "south")
cluster.run_command("task", "submit", "south", "order-1")
cluster.start_process(
    "arm",
    sys.executable,
    cluster.project.directory / "examples/toy_arm/toy_arm.py",
    "pilot-1.toml",
    "pilot-1.journal",
)
picks = wait_until(lambda: cluster.call_api("GET", "/v1/sites/south/picks")["picks"], 20, 0.5)
finish_case(
    not picks and bootstrap.returncode == 0,
    f"pilot had id={pilot['id']} and south got id={south['id']}; its first bootstrap exited with "
    f"{bootstrap.returncode}; the pilot's revoked key saved {len(picks)} picks in south",
)
