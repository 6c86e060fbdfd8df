"""A rolling restart must not stop an arm whose slow policy fits the horizon, while two other brains
are idle.

OPS-19: on SIGTERM "no arm falls back if other brains have capacity". CTL-9: a slow policy does not
disturb the motion while the horizon holds two batches and two round trips. Here these are 2 x 300
ms and 2 x 1 ms, of 800 ms. The owner of one moving arm gets SIGTERM and is started again, three
times. Control input: a batch takes 200 ms, so that the horizon holds three of them.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition
from control_support import (
    PLAN_SPEED,
    GantryArm,
    create_gantry_cluster,
    start_tick_thread,
    wait_for_chunks,
)

cluster = create_gantry_cluster(3, 0.2 if IS_CONTROL else 0.3)
cluster.start_brains()
arm = GantryArm(cluster, 0)
start_tick_thread([arm])
wait_for_chunks([arm])

fallback_times_ms, min_speeds = [], []
for _ in range(3):
    time.sleep(4)
    require_condition(
        not arm.list_fallback_intervals(time.monotonic() - 2),
        "the arm has fallback without a drain",
    )
    start_time = time.monotonic()
    process = cluster.brains.pop(arm.runtime.get_status().owner_id)
    process.terminate()
    require_condition(process.wait() == 0, "the brain did not exit with status 0")
    time.sleep(1)
    fallback_times_ms.append(
        round(1e3 * sum(duration for _, duration in arm.list_fallback_intervals(start_time)))
    )
    min_speeds.append(round(min(tick[2] for tick in arm.get_ticks(start_time)), 2))
    cluster.start_brains()
print(arm.describe_status())
finish_case(
    not any(fallback_times_ms),
    f"fallback in the three drains: {fallback_times_ms} ms (limit 0); lowest speeds: "
    f"{min_speeds} m/s, of a planned {PLAN_SPEED}",
)
