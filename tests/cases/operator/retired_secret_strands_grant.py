"""An arm that has booted with the new secret must keep working after `secret retire` (SEC-9, P4).

In a pool of one brain, an arm is enrolled and started after `secret activate`, before the brain's
restart. A refused enrollment is repeated after that restart. Every later step follows the guide.
Control input: the arm is enrolled after that restart.
"""

import time

from access_support import stop_brain
from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, SITE_PATH, Cluster


def restart_brain():
    stop_brain(cluster, 0)
    cluster.start_brains()


cluster = Cluster(1, settings={"drain_timeout_s": 2})
cluster.start_brains()
cluster.run_command("secret", "add")
restart_brain()
cluster.run_command("secret", "activate")
if IS_CONTROL or cluster.run_command("robot", "enroll", SITE, 0, check=False).returncode != 0:
    restart_brain()
cluster.start_arm(0)
cluster.wait_for_cloud_control()
restart_brain()
cluster.wait_for_cloud_control()
cluster.run_command("secret", "retire")
restart_brain()
time.sleep(15)
robot = cluster.call_api("GET", f"{SITE_PATH}/robots/0")
finish_case(
    robot["mode"] == "cloud",
    f"15 s after the last restart the arm has mode={robot['mode']}, "
    f"reason={robot['reason']}, secret_number={robot['secret_number']}",
)
