"""`secret retire` must refuse while an enrolled robot of any site has only the old secret (SEC-9).

A colleague has added the site north from another copy of the cluster directory, so the caller's
fleetbrain.toml lacks it. `check-restart` covers such a site; `secret retire` must too.

The control gives the caller the current file.
"""

import re

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster

cluster = Cluster(3)
cluster.run_command("site", "add", "south")
for brain_id in cluster.brain_ids:
    cluster.run_command("bootstrap", "--site", "south", "--id", brain_id,
                        "--data-directory", cluster.get_data_directory(brain_id))
cluster.start_brains()
cluster.start_arm(0)
cluster.wait_for_cloud_control()
text = cluster.config_path.read_text()
caller_path = cluster.directory / "caller.toml"
old_text = re.sub(r"(?m)^\[\[sites\]\]\nid = 0\b.*\n(?:\w.*\n)*", "", text)
caller_path.write_text(text if IS_CONTROL else old_text)

for step in ("add", "activate", "retire"):
    result = cluster.run_command("--config", caller_path, "secret", step, check=step != "retire")
    for brain_id in cluster.brain_ids:
        cluster.run_command("--config", caller_path, "brain", "check-restart", brain_id)
        cluster.kill_brains(brain_id)
        cluster.start_brains()


def get_mode():
    return cluster.call_api("GET", f"{SITE_PATH}/robots/0")["mode"]


wait_until(lambda: get_mode() == "cloud", 5)
finish_case(result.returncode == 1 and "robots of site north" in result.stderr,
            f"`secret retire` exits with {result.returncode}; the arm's mode is {get_mode()}")
