"""An outcome must stay in the journal until the ledger has saved it (SDK-23, TASK-10, LED-12).

An arm reports PICKED while the brains are down, and is switched off. It starts once with the
credentials of another robot number and the same journal, and then with its own again. The pick must
be counted. Control input: no start with the other number.
"""

import sys
import time

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import Cluster
from leads_support import wait_for_state
from recovery_support import start_suction_arms

OFFLINE_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.use_permit()
        open("has_permit", "w").close()
        while not os.path.exists("is_offline"):
            run_stationary_tick(runtime)
        assert runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = Cluster(3)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("order", 1)
cluster.start_arm(0, OFFLINE_ARM)
wait_until((cluster.directory / "has_permit").exists, 20)
cluster.kill_brains()
(cluster.directory / "is_offline").touch()
cluster.arms.pop(0).wait()
cluster.start_brains()
wait_for_state(cluster, task_id, "in_doubt")
if not IS_CONTROL:
    cluster.arms[1] = cluster.start_process(
        "arm-1",
        sys.executable,
        cluster.project.directory / "examples/toy_arm/toy_arm.py",
        cluster.enroll_robot(1)[0],
        cluster.directory / "journal-0",
    )
    time.sleep(5)
    cluster.kill_arms()
start_suction_arms(cluster, 0)
wait_until(lambda: cluster.get_task(task_id)["state"] == "picked", 8)
task = cluster.get_task(task_id)
finish_case(
    task["state"] == "picked",
    f"the task is {task['state']} after its robot has returned with its journal; "
    f"the feed has {len(cluster.read_picks())} of 1 picks",
)
