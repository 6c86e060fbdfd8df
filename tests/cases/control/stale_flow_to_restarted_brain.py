"""Arms must reach a restarted brain through a new UDP flow, while another brain answers them (P4).

Each brain is behind a port mapping. A flow that is older than its brain's restart keeps a stale
conntrack entry, and new flows work. Brains 0 and 1 crash and restart in turn, and brain 2 is then
drained. No arm may be in fallback for more than 2 s.

Control: a restart deletes the brain's conntrack entries.
"""

import multiprocessing
import time

from case_harness import IS_CONTROL, finish_case
from control_support import (
    GantryArm,
    Relay,
    create_gantry_cluster,
    start_tick_thread,
    wait_for_chunks,
)

restart_times = multiprocessing.get_context("fork").RawArray("d", 3)
flow_start_times: dict[tuple[int, object], float] = {}


def drops_packet(brain_id: int, address: object, _byte_count: int, _is_uplink: bool) -> bool:
    start_time = flow_start_times.setdefault((brain_id, address), time.monotonic())
    return start_time < restart_times[brain_id] and not IS_CONTROL


cluster = create_gantry_cluster(3, 0.02)
Relay(cluster, drops_packet=drops_packet)
arms = [GantryArm(cluster, robot_id) for robot_id in range(6)]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(2)

for brain_id in (0, 1):
    cluster.kill_brains(brain_id)
    time.sleep(1)
    restart_times[brain_id] = time.monotonic()
    cluster.start_brains()
    time.sleep(3)
wait_for_chunks(arms)
drain_time = time.monotonic()
cluster.call_api("POST", "/v1/brain/drain", brain_id=2)
time.sleep(8)
fallback_times_s = [
    max((duration_s for _, duration_s in arm.list_fallback_intervals(drain_time)), default=0)
    for arm in arms
]
owner_ids = [arm.runtime.get_status().owner_id for arm in arms]
finish_case(
    max(fallback_times_s) <= 2 and 2 not in owner_ids,
    f"longest fallbacks {fallback_times_s} s (limit 2 s), owners {owner_ids} (brain 2 drains)",
)
