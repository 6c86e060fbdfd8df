"""A robot can fail over to a standby that has moved to another address under the same name (OPS-28,
CTL-5).

Brain 3, which holds no replica, crashes and restarts with another IP address, as a container does.
Its name's record follows. After 65 s, which exceeds the interval at which names are resolved,
brains 0 and 1 fail. Their robots whose standby is brain 3 must be under cloud control after 2 s:
one failover needs no quorum.

Control: brain 3 restarts with its old address.
"""

import re

from case_harness import IS_CONTROL, finish_case, require_condition, set_case_timeout
from cluster_harness import Cluster, run_ticks
from field_support import enter_mount_namespace, replace_hosts_file

set_case_timeout(130)
enter_mount_namespace()
cluster = Cluster(4)
require_condition("replicas = [0, 1, 2]" in cluster.config_path.read_text(), "brain 3 is a replica")
hosts_path = replace_hosts_file(cluster, "127.0.0.1 brain-3\n")
ports = f"{cluster.base_port + 9}|{cluster.base_port + 10}"
cluster.config_path.write_text(
    re.sub(rf'"127\.0\.0\.1:({ports})"', r'"brain-3:\1"', cluster.config_path.read_text())
)
cluster.start_brains()
runtimes = [cluster.open_runtime(robot_id) for robot_id in range(12)]
run_ticks(runtimes, 3)

cluster.kill_brains(3)
if not IS_CONTROL:
    hosts_path.write_text("127.0.0.2 brain-3\n")
cluster.start_brain(3)
run_ticks(runtimes, 65)
require_condition(cluster.is_ready(3), "brain 3 is not ready")
indexes = [
    index
    for index, runtime in enumerate(runtimes)
    if runtime.get_status().owner_id in (0, 1) and runtime.get_status().standby_id == 3
]
if not indexes:
    finish_case(True, "no robot of brain 0 or 1 has kept brain 3 as its standby")

cluster.kill_brains(0, 1)
run_ticks(runtimes, 2)
fallback_fractions = run_ticks(runtimes, 10)
local_count = sum(fallback_fractions[index] > 0.5 for index in indexes)
finish_case(
    local_count == 0,
    f"{local_count} of {len(indexes)} robots whose standby runs stayed in fallback for 12 s",
)
