"""`brain check-restart N` must not pass over a site that the caller's configuration file lacks
(OPS-20).

A site with one replica is added. A second operator, whose copy of the file is from before that,
checks its brain. Control input: the current file.
"""

import json
import shutil

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster, summarize_command

cluster = Cluster(3)
old_config_path = shutil.copy(cluster.config_path, cluster.directory / "old.toml")
(brain_id,) = json.loads(
    cluster.run_command("site", "add", "south", "--replicas", 1, "--json").stdout
)["replicas"]
for started_id in cluster.brain_ids:
    cluster.start_brain(started_id)
cluster.run_command("ledger", "bootstrap", "south")
cluster.start_brains()
check = cluster.run_command(
    "brain",
    "check-restart",
    brain_id,
    "--timeout",
    1,
    "--config",
    cluster.config_path if IS_CONTROL else old_config_path,
    check=False,
)
finish_case(
    check.returncode == 1,
    f"for the only replica of south: {summarize_command(check)} {check.stdout}",
)
