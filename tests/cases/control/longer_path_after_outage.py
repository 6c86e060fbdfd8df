"""Camera arms must be under cloud control within 2 s of the end of an outage, also if the path is
then longer.

P4 and B4. The link is down for 1 s, and returns with a round trip of 110 ms instead of 6 ms, as on
a backup WAN route. It has no loss, no jitter and no bandwidth limit. A batch takes 20 ms, so the
turnaround stays below P4's 200 ms. The arms have 12-64 kB observations, and link control has not
yet raised them to their full size. Control input: the link returns with the same round trip as
before.
"""

import time

import numpy as np
from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import format_counts
from control_support import (
    GantryArm,
    Relay,
    create_gantry_cluster,
    start_tick_thread,
    wait_for_chunks,
)

cluster = create_gantry_cluster(3, 0.02)
relay = Relay(cluster, one_way_delay_s=0.003)
arms = [
    GantryArm(
        cluster,
        robot_id,
        tensors={"frame": np.zeros(12_000, np.uint8)},
        observation_bytes=65_536,
        min_observation_bytes=12_000,
    )
    for robot_id in range(4)
]
start_tick_thread(arms)
wait_for_chunks(arms)
for arm in arms:
    cluster.submit_tasks(f"task-{arm.robot_id}", 1, robot=arm.robot_id)
time.sleep(6)
require_condition(
    all(arm.is_on_chunk() and arm.output.task for arm in arms), "not every arm works on a task"
)

relay.link.loss_probability = 1
time.sleep(1)
relay.link.one_way_delay_s = 0.003 if IS_CONTROL else 0.055
relay.link.loss_probability = 0
recovery_time = time.monotonic()
time.sleep(3)
refusals = format_counts(arm.runtime.get_status().refusal or "none" for arm in arms)
time.sleep(9)
return_times_s = [
    next(
        (round(tick[0] - recovery_time, 1) for tick in arm.get_ticks(recovery_time) if not tick[1]),
        12,
    )
    for arm in arms
]
finish_case(
    max(return_times_s) <= 2,
    f"the arms ran their first chunk {return_times_s} s after the link had recovered "
    f"(limit 2 s); refusals after 3 s: {refusals}",
)
