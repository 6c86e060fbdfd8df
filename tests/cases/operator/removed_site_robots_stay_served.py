"""After a site's removal (docs/operations/operations.md), its robots must not be served or block a
drain.

The site north is removed as the guide says, while its arm runs. 5 s later no brain may count a
robot, and `brain drain` must succeed on each brain.

Control input: it stops the arm before the removal.
"""

import json
import re
import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster

cluster = Cluster(3, settings={"drain_timeout_s": 4})
cluster.run_command("site", "add", "south")
for brain_id in cluster.brain_ids:
    cluster.run_command("bootstrap", "--site", "south", "--id", brain_id,
                        "--data-directory", cluster.get_data_directory(brain_id))
cluster.start_brains()
cluster.start_arm(0)
cluster.wait_for_cloud_control()
if IS_CONTROL:
    cluster.kill_arms()
cluster.config_path.write_text(
    re.sub(r"(?m)^\[\[sites\]\]\nid = 0\b.*\n(?:\w.*\n)*", "", cluster.config_path.read_text()))
cluster.run_command("config", "reload")
time.sleep(5)
brains = json.loads(cluster.run_command("--json", "brain", "list").stdout)
robot_count = sum(brain["robots"] for brain in brains)
failed_ids = [brain_id for brain_id in cluster.brain_ids
              if cluster.run_command("brain", "drain", brain_id, check=False).returncode]
finish_case(robot_count == 0 and not failed_ids,
            f"the brains serve {robot_count} robots of the removed site;"
            f" `brain drain` fails on {failed_ids}")
