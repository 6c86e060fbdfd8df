"""A robot program that crashes at each start does not fill its disk with copies of the journal
(SDK-28).

The program is killed 30 times within 2 ms of its runtime's start, as when a driver aborts and a
supervisor restarts it. It then runs and picks. At most one temporary copy of the journal may
remain.

Control: the 30 runs close their runtime.
"""

from case_harness import IS_CONTROL, finish_case
from cluster_harness import Cluster

RESTART_COUNT = 30
PICKING_ARM = """
    with open_runtime() as runtime:
        while True:
            wait_for_permit(runtime)
            assert runtime.use_permit() and runtime.report_outcome(PickOutcome.PICKED)
"""

cluster = Cluster(3)
cluster.start_brains()
cluster.start_arm(0, PICKING_ARM)
cluster.wait_for_picks(cluster.submit_tasks("before", 50))
cluster.kill_arms()
ending = "runtime.close()" if IS_CONTROL else "os.kill(os.getpid(), signal.SIGKILL)"
for index in range(RESTART_COUNT):
    cluster.start_arm(
        0, f"runtime = open_runtime(); time.sleep({0.0002 * (index % 10 + 1)}); {ending}"
    )
    cluster.arms.pop(0).wait(10)
cluster.start_arm(0, PICKING_ARM)
cluster.wait_for_picks(cluster.submit_tasks("after", 1))
cluster.kill_arms()

_, journal_path = cluster.enroll_robot(0)
copy_sizes = [
    path.stat().st_size
    for path in cluster.directory.glob(f"{journal_path.name}.*")
    if path.suffix != ".lock"
]
finish_case(
    len(copy_sizes) <= 1,
    f"after {RESTART_COUNT} restarts, a journal of {journal_path.stat().st_size} bytes has"
    f" {len(copy_sizes)} temporary copies with {sum(copy_sizes)} bytes",
)
