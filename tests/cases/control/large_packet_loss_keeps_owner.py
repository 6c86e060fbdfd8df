"""A camera arm must leave an owner whose path passes probes, but no request or no chunk (P4).

Six arms send 12 kB to three brains. The path to one owner drops large uplink packets without an
ICMP error, and later the path to another owner drops large downlink packets. No arm may be in
fallback for more than 2 s, or change its owner more than twice for each fault.

Control: those paths drop every packet.
"""

import multiprocessing
import time

import numpy as np
from case_harness import IS_CONTROL, finish_case
from control_support import (
    GantryArm,
    Relay,
    create_gantry_cluster,
    start_tick_thread,
    wait_for_chunks,
)

OBSERVATION_BYTES = 12_000
MAX_PACKET_BYTES = 0 if IS_CONTROL else 300
# Indexed by is_uplink.
faulty_brain_ids = multiprocessing.get_context("fork").RawArray("i", [-1, -1])


def drops_packet(brain_id: int, _address: object, byte_count: int, is_uplink: bool) -> bool:
    return brain_id == faulty_brain_ids[is_uplink] and byte_count > MAX_PACKET_BYTES


cluster = create_gantry_cluster(3, 0.02)
Relay(cluster, drops_packet=drops_packet)
arms = [
    GantryArm(
        cluster,
        robot_id,
        tensors={"camera": np.zeros(OBSERVATION_BYTES, np.uint8)},
        observation_bytes=OBSERVATION_BYTES,
    )
    for robot_id in range(6)
]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(3)

fault_time = time.monotonic()
for is_uplink in (True, False):
    faulty_brain_ids[is_uplink] = arms[0].runtime.get_status().owner_id
    time.sleep(6)
    faulty_brain_ids[is_uplink] = -1
fallback_times_s = [
    max((duration_s for _, duration_s in arm.list_fallback_intervals(fault_time)), default=0)
    for arm in arms
]
change_counts = [arm.runtime.get_status().counters.owner_change_count for arm in arms]
finish_case(
    max(fallback_times_s) <= 2 and max(change_counts) <= 4,
    f"longest fallbacks {fallback_times_s} s (limit 2 s), owner changes {change_counts} (limit 4)",
)
