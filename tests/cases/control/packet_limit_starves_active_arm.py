"""A task that is pinned to a shed arm must start, also if the brain sheds because of its packet
limit.

CTL-8: "A shed robot that becomes active is served at once", and idle robots go local before active
ones. CTL-10: "a task pinned to a shed robot still gets served". One brain on one core serves idle
arms with raw 1 MB observations, and sheds some of them. Two shed arms get a pinned task, and two
are forced to be active. All four must run chunks within 10 s, since dozens of idle arms are served.
Control input: 16 kB observations, and a policy whose speed sheds about as many arms.
"""

import os

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE, Cluster, format_counts, run_ticks
from fleetbrain.robot import ActivityMode

STEP_COUNT = 5
ARMS_PER_STEP = 24
MIN_ARM_COUNT = 72
MAX_ARM_COUNT = MIN_ARM_COUNT + (STEP_COUNT - 1) * ARMS_PER_STEP
cores = sorted(os.sched_getaffinity(0))
require_condition(len(cores) >= 4, "the case needs 4 cores")
cluster = Cluster(1)
cluster.config_path.write_text(
    cluster.config_path.read_text().replace("# min_idle_rate_hz", "min_idle_rate_hz")
)
# The minimum rates only lower the number of arms that reaches the limit.
cluster.change_settings(
    min_rate_hz=10,
    min_idle_rate_hz=10,
    batch_base_ms=1,
    stall_probability=0,
    per_robot_ms=2 if IS_CONTROL else 0.1,
)
cluster.start_brain(0, launcher=("taskset", "-c", cores[0]))
cluster.start_brains()
os.sched_setaffinity(0, cores[1:])
cluster.run_command(
    "robot", "enroll", SITE, f"0-{MAX_ARM_COUNT - 1}", "--output-directory", cluster.directory
)
# The limit is measured time, so the load that reaches it depends on the host's speed.
runtimes = []
arm_count = MIN_ARM_COUNT
frame_bytes = 16_000 if IS_CONTROL else 1_000_000
for _ in range(STEP_COUNT):
    runtimes += [cluster.open_runtime(robot_id) for robot_id in range(len(runtimes), arm_count)]
    for runtime in runtimes:
        runtime.set_observation(
            {
                "scene": np.array([1, 0.3, 0.5, 0.5, 0, 0.6, 0, 0.8], np.float32),
                "frame": np.zeros(frame_bytes, np.uint8),
            },
            {"frame": None},
        )
    run_ticks(runtimes, 6)
    shed_ids = [index for index, fraction in enumerate(run_ticks(runtimes, 3)) if fraction == 1]
    description = f"{len(shed_ids)} of {arm_count} arms with {frame_bytes} bytes are shed"
    print(description)
    if len(shed_ids) < 4:
        arm_count += ARMS_PER_STEP
    elif len(shed_ids) > arm_count - 10:
        frame_bytes //= 2
    else:
        break
else:
    require_condition(False, description)

robot_ids = shed_ids[:4]
task_ids = [
    cluster.submit_tasks(f"pinned-{robot_id}", 1, robot=robot_id)[0] for robot_id in robot_ids[:2]
]
for robot_id in robot_ids[2:]:
    runtimes[robot_id].set_activity_mode(ActivityMode.FORCE_ACTIVE)
chunk_counts = [
    runtimes[robot_id].get_status().counters.accepted_chunk_count for robot_id in robot_ids
]
run_ticks(runtimes, 10)
statuses = [runtimes[robot_id].get_status() for robot_id in robot_ids]
unserved = [
    status
    for status, count in zip(statuses, chunk_counts)
    if status.counters.accepted_chunk_count == count
]
brain = cluster.call_api("GET", "/v1/brain")
finish_case(
    not unserved,
    f"{len(unserved)} of 4 shed arms got no chunk in the 10 s after they became active (their"
    " status:"
    f" {format_counts(f'{status.activity.name}, {status.refusal}' for status in unserved)}); pinned"
    f" tasks: {format_counts(cluster.get_task(task_id)['state'] for task_id in task_ids)}; the"
    f" brain serves {brain['idle_robots']} idle and {brain['active_robots']} active arms, and sheds"
    f" {brain['shed_robots']}",
)
