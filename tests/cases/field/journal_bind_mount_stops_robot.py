"""A robot whose journal is a bind-mounted file keeps picking, or is refused at its start (SDK-2,
SDK-23, P8).

`docker run -v FILE:FILE` and a Kubernetes subPath put "a file on persistent storage" at
`journal_path` in this way. The disk is healthy. The robot must pick all 30 tasks, or the runtime
must name the path in an error at its start.

Control: the journal is a plain file.
"""

from case_harness import IS_CONTROL, finish_case, wait_until
from cluster_harness import SITE_PATH, Cluster
from field_support import bind_mount, enter_mount_namespace, unmount_path

enter_mount_namespace()
cluster = Cluster(3)
cluster.start_brains()
_, journal_path = cluster.enroll_robot(0)
host_path = cluster.directory / "host-journal"
host_path.touch()
journal_path.touch()
if not IS_CONTROL:
    bind_mount(host_path, journal_path)
task_ids = cluster.submit_tasks("task", 30)
cluster.start_arm(
    0,
    """
    with open_runtime() as runtime:
        while True:
            pick_state = run_stationary_tick(runtime).pick_state
            if pick_state == PickState.ASSIGNED:
                runtime.request_permit()
            elif pick_state == PickState.PERMITTED and runtime.use_permit():
                runtime.report_outcome(PickOutcome.PICKED)
""",
)
wait_until(
    lambda: len(cluster.read_picks()) == len(task_ids) or cluster.arms[0].poll() is not None,
    20,
    0.2,
)
pick_count = len(cluster.read_picks())
robot = cluster.send_request("GET", f"{SITE_PATH}/robots/0").body
cluster.kill_arms()
if not IS_CONTROL:
    unmount_path(journal_path)
if "ValueError: journal_path" in (output := cluster.read_arm_output(0)):
    finish_case(True, f"the runtime refused the file: {output.splitlines()[-1]}")
finish_case(
    pick_count == len(task_ids),
    f"{pick_count} of {len(task_ids)} tasks were picked; the API shows the robot with"
    f" mode={robot['mode']} reason={robot['reason']} suspended={robot['suspended']}",
)
