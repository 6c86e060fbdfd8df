"""An option with an empty value, as `--group=$WAVE` gives for an empty variable, must not consume
the next option.

TASK-6, TASK-9, OPS-29. Each command must either obey its remaining options, or fail and change
nothing. 1. `task submit --group= --robot=1` must not run on robot 0. 2. `task resolve picked
--reason= --attempt=N` must not count a pick, because attempt N is not in doubt. Control input: the
two options have a value.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import SITE, Cluster

VALUE = "wave-7" if IS_CONTROL else ""

cluster = Cluster(1)
cluster.start_brains()
cluster.enroll_robot(1)
cluster.start_arm(
    0,
    """
    with open_runtime() as runtime:
        while task := wait_for_permit(runtime):
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.UNKNOWN
                    if task.id == "doubt-0" else PickOutcome.PICKED)
""",
)
cluster.wait_for_cloud_control()
faults = []
cluster.run_command(
    "task", "submit", SITE, "pinned", f"--group={VALUE}", "--robot=1", check=IS_CONTROL
)
time.sleep(3)
if (task := cluster.read_tasks().get("pinned")) and task["robot"] != 1:
    faults.append(
        f"the task for robot 1 is {task['state']} by robot {task['assigned_robot']}, in group"
        f" {task['group']}"
    )

cluster.submit_tasks("doubt", 1)
require_condition(
    wait_until(lambda: cluster.get_task("doubt-0")["state"] == "in_doubt", 15),
    "the task is not in doubt",
)
other_attempt = cluster.get_task("doubt-0")["attempt"] + 1
cluster.run_command(
    "task",
    "resolve",
    SITE,
    "doubt-0",
    "picked",
    f"--reason={VALUE}",
    f"--attempt={other_attempt}",
    check=False,
)
if (task := cluster.get_task("doubt-0"))["state"] != "in_doubt":
    faults.append(
        f"a resolution of attempt {other_attempt} made attempt {task['attempt']} {task['state']}"
    )
finish_case(not faults, "; ".join([f"{len(faults)} of 2 commands ignored an option", *faults]))
