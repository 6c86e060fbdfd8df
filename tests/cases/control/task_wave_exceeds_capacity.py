"""A wave of tasks for held arms must stop at the number of arms that the brain can serve at
min_rate_hz.

CTL-10: "Tasks stay queued if one more would not fit at min_rate_hz"; docs/guides/idle_arms.md, "A
wave of tasks". With idle = "hold", 24 arms are powered on one after the other, and then 24 tasks
are submitted. The policy loops over its batch, and takes 20 ms for each robot, so 9 working arms
fit. No arm may lose cloud control while it has a task. Control input: idle = "run".
"""

import time

from case_harness import IS_CONTROL, finish_case
from cluster_harness import SITE, format_counts
from control_support import GantryArm, create_gantry_cluster, start_tick_thread

ARM_COUNT = 24
cluster = create_gantry_cluster(1, "0.02 * len(batch)", idle="run" if IS_CONTROL else "hold")
cluster.start_brains()
cluster.run_command(
    "robot", "enroll", SITE, f"0-{ARM_COUNT - 1}", "--output-directory", cluster.directory
)
arms = []
start_tick_thread(arms)
for robot_id in range(ARM_COUNT):
    arms.append(GantryArm(cluster, robot_id, is_moving=False))
    time.sleep(0.2)
time.sleep(10)
idle_capacity_hz = cluster.call_api("GET", "/v1/brain")["capacity_hz"]

cluster.submit_tasks("wave", ARM_COUNT)
time.sleep(3)
assigned_count = sum(arm.output.task is not None for arm in arms)
time.sleep(12)
tasks = cluster.read_tasks().values()
reasons = [
    attempt["failure_reason"]
    for task in tasks
    for attempt in task["attempts"]
    if attempt["ended_at"]
]
finish_case(
    not reasons,
    f"{assigned_count} arms had a task after 3 s; attempts taken back within 15 s:"
    f" {format_counts(reasons)}; tasks then: {format_counts(task['state'] for task in tasks)};"
    f" capacity_hz was {idle_capacity_hz:.0f} before the wave, and"
    f" {cluster.call_api('GET', '/v1/brain')['capacity_hz']:.0f} after it",
)
