"""examples/control_loop must print "pick saved" only once its pick is saved (B3, INS-7).

The arm's journal has an earlier failed grasp. The two brains that do not own the arm are killed
once the pick has started, so that no pick can be saved. CASE_CONTROL=1 has no earlier outcome.
"""

import time

from case_harness import IS_CONTROL, PROJECT, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

FAILING_ARM = """
    with open_runtime() as runtime:
        wait_for_permit(runtime)
        runtime.set_accepting_tasks(False)
        runtime.report_outcome(PickOutcome.FAILED)
"""

cluster = Cluster(3)
cluster.start_brains()
(task_id,) = cluster.submit_tasks("task", 1)
if not IS_CONTROL:
    cluster.start_arm(0, FAILING_ARM)
    require_condition(cluster.arms[0].wait(20) == 0, cluster.read_arm_output(0))
    wait_until(lambda: cluster.get_task(task_id)["state"] == "queued", 5)
process = cluster.start_process(
    "example", PROJECT.binary_directory / "control_loop", *cluster.enroll_robot(0)
)
require_condition(
    wait_until(lambda: cluster.get_task(task_id)["state"] == "started", 20), "no permit in 20 s"
)
time.sleep(0.2)
owner_id = cluster.call_api("GET", f"{SITE_PATH}/robots/0")["owner"]["brain"]
cluster.kill_brains(*set(cluster.brain_ids) - {owner_id})
wait_until(lambda: process.poll() is not None, 12)
output = (cluster.directory / "example.log").read_text()
finish_case(
    "pick saved" not in output,
    f"with 1 of 3 replicas running, the output is {output!r} and the exit status {process.poll()}",
)
