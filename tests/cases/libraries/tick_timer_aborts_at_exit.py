"""A Python program whose control loop runs on a daemon thread must exit with its own status.

SDK-32. The main thread ends normally while the daemon thread waits in TickTimer.wait_for_next_tick.
Control input: the loop waits in time.sleep.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster, format_counts

ARM_PROGRAM = f"""
    import threading

    def run_control_loop(runtime):
        timer = TickTimer(0.005)
        while True:
            {"time.sleep(0.005)" if IS_CONTROL else "timer.wait_for_next_tick()"}
            runtime.compute_command([0, 0, 0, 1, -2, 0.08], [0] * 6)

    threading.Thread(target=run_control_loop, args=(open_runtime(),), daemon=True).start()
    time.sleep(0.5)
"""

cluster = Cluster(1)
cluster.start_brains()
exit_statuses = []
for _ in range(10):
    cluster.start_arm(0, ARM_PROGRAM)
    exit_statuses.append(cluster.arms[0].wait(10))
finish_case(
    set(exit_statuses) == {0},
    f"exit statuses: {format_counts(exit_statuses)}; output:"
    f" {set(cluster.read_arm_output(0).splitlines()) or 'none'}",
)
