"""An arm that works for a healthy site must keep working after the upgrade (OPS-21, P4).

Under release 0.3.0, brain 2 is cut off and force-recovered by mistake, and one arm syncs with it.
The partition ends, that history is quarantined, and the arm picks for the site again. The brains
then restart together with this release. Control input: they restart with release 0.3.0.
"""

import re
import time

from case_harness import (
    IS_CONTROL,
    PROJECT,
    Project,
    finish_case,
    get_released_project,
    require_condition,
    wait_until,
)
from operator_support import ISOLATED_ID, PartitionedCluster
from recovery_support import pick_once_with_each_arm, start_suction_arms

cluster = PartitionedCluster()
cluster.project = Project(get_released_project().directory.parent / "0.3.0")
cluster.start_brains()
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "first")
cluster.kill_arms()
cluster.start_partition()
time.sleep(3)
require_condition(cluster.force_isolated_recovery().returncode == 0, "force-recover was refused")
credentials_path = cluster.enroll_robot(0)[0]
credentials = credentials_path.read_text()
isolated_address = f"127.0.0.1:{cluster.get_api_port(ISOLATED_ID) - 2}"
credentials_path.write_text(  # The arm is on the isolated side of the partition.
    re.sub(r"(?m)^brains = .*$", f'brains = ["{isolated_address}"]', credentials)
)
start_suction_arms(cluster, 0)
time.sleep(4)
cluster.kill_arms()
credentials_path.write_text(credentials)
cluster.end_partition()
require_condition(
    wait_until(cluster.list_quarantining_brains, 15, 0.5) == [ISOLATED_ID],
    "the forced history was not quarantined",
)
cluster.start_brains()
start_suction_arms(cluster, 0)
pick_once_with_each_arm(cluster, "second")

cluster.kill_brains()
if not IS_CONTROL:
    cluster.project = PROJECT
cluster.start_brains()
(task_id,) = cluster.submit_tasks("probe", 1)
is_picked = wait_until(lambda: cluster.get_task(task_id)["state"] == "picked", 15, 0.2)
print(cluster.run_command("robot", "show", "north", 0).stdout)
finish_case(is_picked, f"15 s after the restart, the task is {cluster.get_task(task_id)['state']}")
