"""`config reload` must fail while a brain's tokens.toml gives a token another name (OPS-25,
SEC-10).

The operator renames the token `admin` to `alice` in tokens.toml, and the file does not reach brain
2. Control: the file is distributed.
"""

import shutil

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(3)
host_directory = cluster.directory / "host-2"
shutil.copytree(cluster.directory / "secrets", host_directory / "secrets")
shutil.copy(cluster.config_path, host_directory)
cluster.start_brain(2, host_directory / "fleetbrain.toml")
cluster.start_brains()

tokens_path = cluster.directory / "secrets/tokens.toml"
tokens_path.write_text(tokens_path.read_text().replace('name = "admin"', 'name = "alice"'))
if IS_CONTROL:
    shutil.copy(tokens_path, host_directory / "secrets")
exit_status = cluster.run_command("config", "reload", check=False).returncode
for brain_id in cluster.brain_ids:
    cluster.call_api("POST", f"{SITE_PATH}/robots/{brain_id}/enroll", brain_id=brain_id)
actors = [
    entry["actor"]
    for entry in cluster.call_api("GET", f"{SITE_PATH}/audit")["entries"]
    if entry["action"] == "robot.enroll"
]
finish_case(
    exit_status != 0 or len(set(actors)) == 1,
    f"config reload exited with {exit_status}; one token's actions on the three brains have the"
    f" actors {actors}",
)
