"""The rolling restart of docs/operations/operations.md must stop no arm if two of the three brains
can carry all of them.

Each brain has 4 workers. After a restart they load the model one after the other, 4 s apart. The
loop runs `brain check-restart`, restarts the brain and waits for /readyz.

Control input: every worker needs the 12 s of the slowest.
"""

import time

from case_harness import IS_CONTROL, finish_case
from control_support import GantryArm, create_gantry_cluster, start_tick_thread, wait_for_chunks

LOAD_TIME_S = "12" if IS_CONTROL else "4 * int(os.environ['FLEETBRAIN_WORKER_INDEX'])"

cluster = create_gantry_cluster(3, 0.06, workers=4, max_batch=1)
policy_path = cluster.directory / "policy.py"
policy_path.write_text(policy_path.read_text().replace("serve_policy(compute_chunks)", f"""
if os.path.exists("restarted"):
    time.sleep({LOAD_TIME_S})
serve_policy(compute_chunks)"""))
cluster.start_brains()
time.sleep(2)
arms = [GantryArm(cluster, robot_id) for robot_id in range(18)]
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(4)

(cluster.directory / "restarted").touch()
start_time = time.monotonic()
for brain_id in cluster.brain_ids:
    cluster.run_command("brain", "check-restart", brain_id)
    process = cluster.brains.pop(brain_id)
    process.terminate()
    process.wait()
    cluster.start_brain(brain_id)
    while not cluster.is_ready(brain_id):
        time.sleep(1)
    print(f"brain {brain_id} is ready after {time.monotonic() - start_time:.1f} s")
time.sleep(3 if IS_CONTROL else 14)
for arm in arms:
    print(arm.describe_status(), arm.list_fallback_intervals(start_time))
stopped_count = sum(bool(arm.list_fallback_intervals(start_time)) for arm in arms)
intervals = [interval for arm in arms for interval in arm.list_fallback_intervals(start_time)]
longest_s = max((duration_s for _, duration_s in intervals), default=0)
finish_case(
    stopped_count == 0,
    f"{stopped_count} of {len(arms)} arms entered fallback, the longest for {longest_s:.1f} s",
)
