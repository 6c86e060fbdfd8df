"""Camera arms must stay under cloud control from 2 s after a congested link has recovered.

P4 and B4: back under cloud control within 2 s. B7: no flapping. CTL-12: above the minimum demand, a
link costs rate or size, not control. Two working and four idle arms with 12 kB frames need about
2.3 Mbit/s at their minimum rates. Their link falls from 20 Mbit/s to 0.3 Mbit/s for 10 s, and then
returns to 20 Mbit/s, without loss or jitter. Control input: the link is down for those 10 s
instead.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition
from control_support import (
    GantryArm,
    Relay,
    create_gantry_cluster,
    start_tick_thread,
    wait_for_chunks,
)
from fleetbrain.robot import ActivityMode

cluster = create_gantry_cluster(1, 0.03)
relay = Relay(cluster, bits_per_s=20e6)
arms = [
    GantryArm(
        cluster,
        robot_id,
        is_moving=False,
        tensors={"frame": bytes(12_000)},
        observation_bytes=65_536,
        min_observation_bytes=12_000,
    )
    for robot_id in range(6)
]
start_tick_thread(arms)
wait_for_chunks(arms)
for arm in arms[:2]:
    arm.set_moving(True)
    arm.runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
time.sleep(4)
require_condition(
    not any(arm.list_fallback_intervals(time.monotonic() - 2) for arm in arms),
    "an arm has fallback before the fault",
)

relay.link.bits_per_s, relay.link.loss_probability = (20e6, 1) if IS_CONTROL else (0.3e6, 0)
time.sleep(10)
relay.link.bits_per_s, relay.link.loss_probability = 20e6, 0
recovery_time = time.monotonic()
time.sleep(17)
intervals = [
    interval for arm in arms for interval in arm.list_fallback_intervals(recovery_time + 2)
]
for arm in arms:
    print(
        f"robot={arm.robot_id} fallback [start, duration] in s:"
        f" {arm.list_fallback_intervals(recovery_time)}"
    )
finish_case(
    not intervals,
    f"from 2 s after the recovery, the arms were in fallback {len(intervals)} times (limit 0), for "
    f"{sum(duration for _, duration in intervals):.1f} s in total, until "
    f"{2 + max(map(sum, intervals), default=0):.1f} s after it",
)
