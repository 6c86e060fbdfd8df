"""A SIGTERM handler that calls sys.exit must end a controller that is in its Python fallback, as
Ctrl-C does (SDK-32, SDK-23).

The handler is the usual way to reach `close()` when systemd stops the program. The fallback
computes for 3 ms of each 5 ms tick, and no brain runs. Each of 10 controllers gets one SIGTERM, and
must exit within 1 s. Control input: the same computation runs in the control loop, outside the
fallback.
"""

import random
import time

from case_harness import IS_CONTROL, finish_case, require_condition, wait_until
from cluster_harness import Cluster

ARM = f"""
    def hold_position(positions, velocities):
        end_time = time.monotonic() + 0.003
        while time.monotonic() < end_time:
            pass
        return positions, [0] * 6

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with RobotRuntime(toy_arm.JOINTS, sys.argv[1], sys.argv[2], fallback=None
        if {IS_CONTROL} else hold_position) as runtime:
        open("is_running", "w").close()
        timer = TickTimer(0.005)
        while True:
            timer.wait_for_next_tick()
            runtime.compute_command([0, 0, 0, 1, -2, 0.08], [0] * 6)
            if {IS_CONTROL}:
                hold_position(None, None)
"""

cluster = Cluster(1)
cluster.start_brains()
cluster.enroll_robot(0)
cluster.kill_brains()
running_count = 0
for _ in range(10):
    cluster.start_arm(0, ARM)
    require_condition(
        wait_until((cluster.directory / "is_running").exists, 10), "the controller did not start"
    )
    (cluster.directory / "is_running").unlink()
    time.sleep(random.uniform(0.2, 0.3))
    cluster.arms[0].terminate()
    running_count += not wait_until(lambda: cluster.arms[0].poll() is not None, 1)
    cluster.kill_arms()
finish_case(
    running_count == 0,
    f"{running_count} of 10 controllers kept running after SIGTERM; their output has "
    f"{cluster.read_arm_output(0).count('SystemExit')} ignored SystemExit exceptions",
)
