"""A task whose only submission got 429 must not exist, and no arm may pick it (API-3).

Each replica's sync takes 200 ms, and each replica's brain receives bulk submissions. A client
submits new ids, each once, through a brain without a replica. The TCP connections towards that
brain lose 300 ms of data and are then reset, once every 2 s. The leader stays the same.

Control: the connections are never interrupted.
"""

import itertools
import socket
import time

from case_harness import IS_CONTROL, finish_case, require_condition, set_case_timeout, wait_until
from cluster_harness import SITE_PATH, format_counts
from ledger_support import FaultCluster, PeerLink, start_thread

ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            if runtime.use_permit():
                runtime.report_outcome(PickOutcome.PICKED)
"""
GATEWAY_ID = 3
BULK_SIZE = 150

set_case_timeout(170)


class InterruptibleLink(PeerLink):
    """While `is_down`, data is discarded, and its connection is reset when the link returns."""

    is_down = False

    def _forward_segments(self, segments, receiver):
        has_lost_data = False
        try:
            while segment := segments.get():
                has_lost_data |= self.is_down
                if not has_lost_data:
                    receiver.sendall(segment[1])
                elif not self.is_down:
                    break
            receiver.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def is_load_required():
    """A 429 depends on a race, so the load continues beyond `deadline` until there is one."""
    return time.monotonic() < deadline + (0 if 429 in list(statuses.values()) else 90)


def submit_background_tasks(brain_id):
    tasks = [{"id": f"wave-{brain_id}-{index}", "robot": 9} for index in range(900)]
    while is_load_required():
        cluster.send_request("POST", f"{SITE_PATH}/tasks", {"tasks": tasks}, brain_id=brain_id)


def interrupt_links():
    while is_load_required():
        for is_down, duration_s in ((False, 1.7), (True, 0.3)):
            InterruptibleLink.is_down = is_down and not IS_CONTROL
            time.sleep(duration_s)
    InterruptibleLink.is_down = False


cluster = FaultCluster(4)
for replica_id in range(3):
    cluster.links[replica_id, GATEWAY_ID] = InterruptibleLink(
        cluster.base_port + 3 * GATEWAY_ID + 1
    )
cluster.enable_disk_faults()
cluster.start_brains()
for replica_id in range(3):
    cluster.set_disk_fault(replica_id, sync_delay_ms=200)
first_leader = cluster.get_leader()
deadline = time.monotonic() + 35
statuses = {}
threads = [start_thread(submit_background_tasks, replica_id) for replica_id in range(3)]
threads.append(start_thread(interrupt_links))
for bulk_index in itertools.count():
    if not is_load_required():
        break
    # Only the first task of each request can run.
    tasks = [{"id": f"order-{bulk_index}"}] + [
        {"id": f"filler-{bulk_index}-{index}", "robot": 8} for index in range(BULK_SIZE)
    ]
    statuses[tasks[0]["id"]] = cluster.send_request(
        "POST", f"{SITE_PATH}/tasks", {"tasks": tasks}, brain_id=GATEWAY_ID
    ).status
for thread in threads:
    thread.join()
for replica_id in range(3):
    cluster.set_disk_fault(replica_id)

refused_ids = {task_id for task_id, status in statuses.items() if status == 429}
require_condition(refused_ids, f"no request got 429: {format_counts(statuses.values())}")
existing_ids = refused_ids & set(cluster.read_tasks())
cluster.start_arm(0, ARM)
wait_until(lambda: existing_ids <= {pick["task_id"] for pick in cluster.read_picks()}, 15, 0.5)
picked_ids = refused_ids & {pick["task_id"] for pick in cluster.read_picks()}
finish_case(
    not existing_ids,
    f"of {len(refused_ids)} requests that got 429, {len(existing_ids)} saved their tasks and "
    f"{len(picked_ids)} were picked; statuses: {format_counts(statuses.values())}; leader and "
    f"term {first_leader}, then {cluster.get_leader()}",
)
