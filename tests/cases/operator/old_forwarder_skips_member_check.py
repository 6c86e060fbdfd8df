"""Going from 3 members to 1 needs --accept-no-fault-tolerance, whichever brain answers (OPS-4).

The CLI and the three replicas run this release. A fourth brain, which only forwards requests, still
runs the release in the second argument. Without --api the CLI selects a brain at random.
Control input: the request goes to a brain of this release.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case, get_released_project
from cluster_harness import SITE, SITE_PATH, Cluster, summarize_command

cluster = Cluster(4, project=get_released_project())
cluster.start_brain(3)
cluster.project = PROJECT
cluster.start_brains()
time.sleep(2)  # The site reaches the newest ledger version.
api_url = f"http://127.0.0.1:{cluster.get_api_port(0 if IS_CONTROL else 3)}"
result = cluster.run_command("ledger", "set-members", SITE, 0, "--api", api_url, check=False)
members = cluster.call_api("GET", f"{SITE_PATH}/ledger")["target_members"]
finish_case(
    result.returncode == 1 and members == [0, 1, 2],
    f"set-members without the flag had {summarize_command(result)}; members={members}",
)
