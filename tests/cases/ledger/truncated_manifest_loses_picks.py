"""One corrupt disk of three must lose no accepted task or saved pick (B3, B5, P3, LED-3, LED-6).

Replica 0 has been restarted once. While it is stopped again, its MANIFEST loses its last 32 bytes.
Replicas 1 and 2 stay intact. After failovers have made replica 0 the leader, every task and pick
must still be there, and a repeated submission must not run again. CASE_DAMAGE=bit flips one bit in
a record's length instead, and CASE_DAMAGE=zeros zeroes the last two records. CASE_CONTROL=1 leaves
the file intact.
"""

import os
import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import Cluster

ARM = """
    with open_runtime() as runtime:
        while True:
            task = wait_for_permit(runtime)
            if runtime.use_permit():
                print("moved", task.id)
                runtime.report_outcome(PickOutcome.PICKED)
"""


def damage_manifest(path, damage):
    content = bytearray(path.read_bytes())
    offsets = [0]  # A record is a 4-byte checksum, a 2-byte length, a type and the data.
    while offsets[-1] < len(content):
        offsets.append(
            offsets[-1] + 7 + int.from_bytes(content[offsets[-1] + 4:offsets[-1] + 6], "little")
        )
    if damage == "bit":
        content[offsets[-3] + 5] ^= 0x10
    elif damage == "zeros":
        content[offsets[-3]:] = bytes(len(content) - offsets[-3])
    else:
        del content[-32:]
    path.write_bytes(content)


def submit_waiting_tasks(prefix):
    """Returns the ids of 10 tasks that no arm can take, each saved by its own commit."""
    return [
        cluster.submit_tasks(f"{prefix}-{index}", 1, labels=["absent"])[0] for index in range(10)
    ]


cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0, ARM)
task_ids = cluster.submit_tasks("picked", 5)
cluster.wait_for_picks(task_ids)
task_ids += submit_waiting_tasks("before-restart")
cluster.kill_brains(0)
cluster.start_brains()
task_ids += submit_waiting_tasks("after-restart")

cluster.kill_brains(0)
if not IS_CONTROL:
    store_path = cluster.get_data_directory(0) / "site-0"
    damage_manifest(
        store_path / (store_path / "CURRENT").read_text().strip(), os.environ.get("CASE_DAMAGE")
    )
cluster.start_brains()

for _ in range(20):
    if (leader_id := cluster.get_leader()[0]) != 0:
        cluster.kill_brains(leader_id)
        time.sleep(0.5)
        cluster.start_brains()
require_condition(cluster.get_leader()[0] == 0, "replica 0 is not the leader after 20 failovers")

tasks, picks = cluster.read_tasks(), cluster.read_picks()
missing_count = sum(task_id not in tasks for task_id in task_ids)
cluster.kill_arms()
cluster.start_arm(1, ARM)
cluster.submit_tasks("picked", 5)
time.sleep(6)
moved_count = sum(cluster.read_arm_output(robot_id).count("moved") for robot_id in (0, 1))
finish_case(
    missing_count == 0 and len(picks) == moved_count == 5,
    f"{missing_count} of {len(task_ids)} accepted tasks are missing, the feed has {len(picks)} of 5"
    f" saved picks, and after a repeated submission the arms have moved {moved_count} items for 5"
    f" tasks; quarantined stores: {len(list(cluster.get_data_directory(0).glob('*quarantined*')))}",
)
