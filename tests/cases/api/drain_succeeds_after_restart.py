"""`brain drain` must not report success for a brain that has restarted and takes robots.

The brain and its arm stop during the drain, and start again. Release 0.3.0 exits 1.
CASE_CONTROL=1 does not start the brain again.
"""

import threading
import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import Cluster, summarize_command

cluster = Cluster(1)
cluster.start_brains()
cluster.start_arm(0)
cluster.wait_for_cloud_control()
results = []
thread = threading.Thread(
    target=lambda: results.append(cluster.run_command("brain", "drain", 0, check=False))
)
thread.start()
time.sleep(1)
require_condition(not results, "the drain ended before the crash")
cluster.kill_brains()
cluster.kill_arms()
time.sleep(1)
if not IS_CONTROL:
    cluster.start_brains()
thread.join()
[result] = results
if result.returncode != 0:
    finish_case(True, summarize_command(result))
cluster.start_arm(0)
time.sleep(4)
status = cluster.call_api("GET", "/v1/brain")
finish_case(
    status["robots"] == 0,
    f"exit status 0, {result.stdout.strip()!r}; 4 s later it has robots={status['robots']}",
)
