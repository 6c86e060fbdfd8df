"""Shed arms must be under cloud control within 2 s of the end of a period in which the policy
stalled now and then.

P4 and B4. One brain serves 9 working and 9 idle arms, whose minimum rates take about 80% of its
capacity. For 40 s every 20th call takes 100 ms longer, as beside another job on the accelerator,
and the brain sheds some idle arms. Afterwards every call takes its 12 ms again. Control input:
every call takes 5 ms longer, which is the same loss of capacity.
"""

import time

from case_harness import IS_CONTROL, finish_case, require_condition
from cluster_harness import SITE
from control_support import GantryArm, create_gantry_cluster, start_tick_thread, wait_for_chunks
from fleetbrain.robot import ActivityMode

EXTRA_TIME_S = "0.005" if IS_CONTROL else "0.1 * (next(CALL_NUMBERS) % 20 == 0)"
cluster = create_gantry_cluster(
    1, f"0.012 + ({EXTRA_TIME_S} if os.path.exists('fault') else 0)", max_batch=1
)
cluster.start_brains()
cluster.run_command("robot", "enroll", SITE, "0-17", "--output-directory", cluster.directory)
arms = [GantryArm(cluster, robot_id, is_moving=robot_id < 9) for robot_id in range(18)]
for arm in arms[:9]:
    arm.runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
start_tick_thread(arms)
wait_for_chunks(arms)
time.sleep(8)
require_condition(
    not any(arm.list_fallback_intervals(time.monotonic() - 3) for arm in arms),
    "an arm has fallback before the fault",
)
capacities_hz = [cluster.call_api("GET", "/v1/brain")["capacity_hz"]]

(cluster.directory / "fault").touch()
time.sleep(40)
require_condition(cluster.call_api("GET", "/v1/brain")["shed_robots"], "the fault has shed no arm")
(cluster.directory / "fault").unlink()
recovery_time = time.monotonic()
time.sleep(2)
capacities_hz.append(cluster.call_api("GET", "/v1/brain")["capacity_hz"])
time.sleep(20)
return_times_s = sorted(
    next(
        (round(tick[0] - recovery_time, 1) for tick in arm.get_ticks(recovery_time) if not tick[1]),
        22,
    )
    for arm in arms
)
finish_case(
    return_times_s[-1] <= 2,
    f"the last four arms ran a chunk {return_times_s[-4:]} s after the policy had recovered (limit"
    f" 2 s); capacity_hz was {capacities_hz[0]:.0f} before the fault, and {capacities_hz[1]:.0f} 2"
    " s after its end",
)
