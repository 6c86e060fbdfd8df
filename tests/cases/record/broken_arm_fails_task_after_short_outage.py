"""A broken arm must not fail a shared task while a healthy arm works (TASK-14, P8).

Arm 0 is healthy, and needs 25 s to approach its item. It is silent for 3.6 s during that
approach, which is too short to lose the task, and then reports again. Afterwards a second task is
submitted. Arm 1 fails every grasp.

Control: arm 0 is never silent.
"""

import signal
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster

HEALTHY_ARM = """
    with open_runtime() as runtime:
        while not run_stationary_tick(runtime).task:
            pass
        end_time = time.monotonic() + 25
        while time.monotonic() < end_time:
            run_stationary_tick(runtime)
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.PICKED)
"""
BROKEN_ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.FAILED)
"""

cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0, HEALTHY_ARM)
cluster.start_arm(1, BROKEN_ARM)
cluster.wait_for_cloud_control()
time.sleep(3)
cluster.submit_tasks("first", 1, robot=0)
require_condition(
    wait_until(lambda: cluster.get_task("first-0")["state"] == "assigned", 5), "no assignment"
)
time.sleep(1)
for _ in range(0 if IS_CONTROL else 1):
    cluster.arms[0].send_signal(signal.SIGSTOP)
    time.sleep(3.6)
    cluster.arms[0].send_signal(signal.SIGCONT)
time.sleep(2)
cluster.wait_for_cloud_control()
require_condition(cluster.get_task("first-0")["returned_attempts"] == 0, "arm 0 lost its task")

cluster.submit_tasks("second", 1)
wait_until(lambda: cluster.get_task("second-0")["state"] in ("picked", "failed"), 40, 0.2)
mode = cluster.call_api("GET", f"{SITE_PATH}/robots/0")["mode"]
cluster.wait_for_picks(["first-0"], 30)
task = cluster.get_task("second-0")
finish_case(
    task["state"] == "picked",
    f"the shared task is {task['state']} after attempts on the robots "
    f"{[attempt['robot'] for attempt in task['attempts']]}; the healthy arm had mode={mode}, and "
    f"picked its own task in attempt {cluster.get_task('first-0')['attempt']}",
)
