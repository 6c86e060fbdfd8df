"""Arms keep their owners on a long route without loss (CTL-7, CTL-9).

Four arms use three healthy brains. The round trip is 260 ms, a batch takes 50 ms, and the horizon
is the default 800 ms. There is no fault.

Control: the round trip is 40 ms.
"""

import multiprocessing
import os
import time

from case_harness import IS_CONTROL, finish_case, reserve_ports
from cluster_harness import Cluster
from link_harness import Link, open_udp_socket, relay_packets
from policy_support import PLANNER_SOURCE, start_picking_arms

cluster = Cluster(
    3,
    robot_count=4,
    policy=PLANNER_SOURCE + """
def compute_chunks(batch):
    time.sleep(0.05)
    return [plan_chunk(entry) for entry in batch]

serve_policy(compute_chunks)
""",
)
first_port = reserve_ports()
for brain_id in cluster.brain_ids:
    link = Link(one_way_delay_s=0.02 if IS_CONTROL else 0.13)
    with open_udp_socket(cluster.base_port + 3 * brain_id) as listener:
        multiprocessing.get_context("fork").Process(
            target=relay_packets,
            args=(listener, first_port + brain_id, link, os.getpid()),
            daemon=True,
        ).start()
    cluster.brains[brain_id] = cluster.start_process(
        f"brain-{brain_id}",
        cluster.project.binary_directory / "fleetbrain",
        *("brain", "--config", cluster.config_path, "--id", brain_id),
        *("--data-directory", cluster.get_data_directory(brain_id)),
        *("--listen-robot", f"127.0.0.1:{first_port + brain_id}"),
    )
cluster.start_brains()
arms = start_picking_arms(cluster, 4, pick_distance=0.12)
cluster.submit_tasks("task", 300)
time.sleep(3)
start_time = time.monotonic()
time.sleep(12)
change_counts = [arm.runtime.get_status().counters.owner_change_count for arm in arms]
fallback_times_s = [
    round(0.005 * sum(flag for tick_time, flag in arm.history if tick_time > start_time), 2)
    for arm in arms
]
finish_case(
    max(change_counts) <= 3, f"owner changes {change_counts}, fallback totals {fallback_times_s} s"
)
