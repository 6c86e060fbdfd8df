"""A version's cycle time must not include a step of the leader's wall clock.

A rollout compares these times, so such a step rolls a good version back as slower. During a pick,
the leader restarts with a wall clock that is 10 minutes ahead.
Control input: its clock is unchanged.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE_PATH, Cluster
from recovery_support import create_clock_launcher

ARM_PROGRAM = """
runtime = open_runtime()
wait_for_permit(runtime)
print("grasped" if runtime.use_permit() else "no permit", flush=True)
while not os.path.exists("restarted"):
    run_stationary_tick(runtime)
runtime.report_outcome(PickOutcome.PICKED)
while True:
    run_stationary_tick(runtime)
"""

cluster = Cluster(1)
cluster.config_path.write_text(
    cluster.config_path.read_text().replace("[policy]", '[policy]\nversion = "v1"')
)
launcher = create_clock_launcher(cluster, 0 if IS_CONTROL else 600)
cluster.start_brains()
cluster.start_arm(0, ARM_PROGRAM)
cluster.wait_for_cloud_control()
start_time = time.monotonic()
task_ids = cluster.submit_tasks("task", 1)
require_condition(wait_until(lambda: "grasped" in cluster.read_arm_output(0), 20), "no grasp")
cluster.kill_brains(0)
cluster.start_brain(0, launcher=launcher)
cluster.start_brains()
(cluster.directory / "restarted").touch()
require_condition(
    wait_until(lambda: cluster.get_task(task_ids[0])["state"] == "picked", 20), "no saved pick"
)
elapsed_ms = 1000 * (time.monotonic() - start_time)
(version,) = cluster.call_api("GET", f"{SITE_PATH}/pools/default/model")["versions"]
finish_case(
    version["cycle_ms_sum"] <= elapsed_ms,
    f"the version has picked={version['picked']} and cycle_ms_sum={version['cycle_ms_sum']}; "
    f"the task took {elapsed_ms:.0f} ms",
)
