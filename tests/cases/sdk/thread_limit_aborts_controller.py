"""A journal write that cannot start must not end the control process (SDK-27, P1).

The runtime creates a thread for each journal write. After the start, the controller reaches its
limit of processes (RLIMIT_NPROC here; systemd's TasksMax is the same), and then requests a permit.
The control loop must keep running.

Control input: no limit.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster

cluster = Cluster(1)
cluster.start_brains()
cluster.directory.chmod(0o777)
cluster.start_arm(
    0,
    f"""
    import resource
    with open_runtime() as runtime:
        toy_arm.ToyArm(runtime)
        while run_stationary_tick(runtime).pick_state != PickState.ASSIGNED:
            pass
        os.chmod(sys.argv[2], 0o666)
        if os.getuid() == 0:  # The limit does not apply to root.
            os.setuid(65534)
        if not {IS_CONTROL}:
            resource.setrlimit(resource.RLIMIT_NPROC, (2, 2))
        runtime.request_permit()
        for _ in range(400):
            run_stationary_tick(runtime)
""",
)
cluster.submit_tasks("task", 1)
exit_status = cluster.arms[0].wait(30)
finish_case(
    exit_status == 0,
    f"the controller's exit status is {exit_status}: {cluster.read_arm_output(0)[-200:]}",
)
