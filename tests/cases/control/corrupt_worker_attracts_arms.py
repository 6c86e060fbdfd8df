"""Arms that have left a brain whose chunks are all invalid must not be moved back to it repeatedly.

One of three brains starts to return finite waypoints far outside the joints' range, for every
input, as a model with corrupt weights does. The other two have capacity for all arms. From 5 s
after the fault on, there may be at most one owner change for each arm.

Control input: that brain returns NaN.
"""

import time

from case_harness import IS_CONTROL, finish_case
from control_support import GantryArm, create_gantry_cluster, start_tick_thread, wait_for_chunks

DURATION_S = 35
CORRUPT_VALUE = "np.nan" if IS_CONTROL else "1e4"
ARM_COUNT = 12

cluster = create_gantry_cluster(3, "0.03 + 0.01 * len(batch)")
policy_path = cluster.directory / "policy.py"
policy_path.write_text(policy_path.read_text().replace("    return chunks\n", f"""
    if os.path.exists("corrupt-" + os.environ["FLEETBRAIN_BRAIN_ID"]):
        return [Chunk(np.full((16, 2), {CORRUPT_VALUE}), 0.05) for _ in batch]
    return chunks
"""))
cluster.start_brains()
arms = [GantryArm(cluster, robot_id) for robot_id in range(ARM_COUNT)]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(3)

fault_time = time.monotonic()
(cluster.directory / "corrupt-0").touch()
time.sleep(5)
start_time = time.monotonic()
initial_change_count = sum(arm.runtime.get_status().counters.owner_change_count for arm in arms)
time.sleep(DURATION_S)
for arm in arms:
    print(arm.describe_status(), arm.list_fallback_intervals(fault_time))
print(cluster.run_command("brain", "list").stdout)
change_count = sum(arm.runtime.get_status().counters.owner_change_count for arm in arms)
change_count -= initial_change_count
intervals = [interval for arm in arms for interval in arm.list_fallback_intervals(start_time)]
longest_s = max((duration_s for _, duration_s in intervals), default=0)
finish_case(
    change_count <= ARM_COUNT and not cluster.is_ready(0),
    f"brain 0 is {'ready' if cluster.is_ready(0) else 'not ready'}; in {DURATION_S} s,"
    f" {len(intervals)} stops of up to {longest_s:.2f} s, and {change_count} owner changes",
)
