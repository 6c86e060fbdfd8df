"""A journal_path that is a symbolic link to persistent storage must keep its records there (SDK-23,
SDK-26).

The robot's root file system is volatile: each boot creates run/journal as a link to
persistent/journal. The controller restarts once. Then it picks an item with use_permit, reports
PICKED while the brain is down, and calls close(). After a reboot the pick must be saved. A refusal
of the link at the start is right too.

Control input: journal_path is persistent/journal itself.
"""

import shutil

from arm_harness import FOLLOW_GOAL_POLICY, IS_CONTROL, SHOULDER, Arm, Cluster, finish_case
from fleetbrain.robot import Joint, JointType, PickOutcome, RobotRuntime


def boot_robot(cluster):
    run_directory = cluster.directory / "run"
    shutil.rmtree(run_directory, ignore_errors=True)
    run_directory.mkdir()
    (run_directory / "journal").symlink_to(persistent_path)
    joints = [Joint(SHOULDER[0], JointType.REVOLUTE, *SHOULDER[2:])]
    try:
        runtime = RobotRuntime(
            joints,
            cluster.directory / "main-0.toml",
            persistent_path if IS_CONTROL else run_directory / "journal",
        )
    except ValueError as error:
        finish_case(True, f"the link is refused: {error}")
    cluster.arms[:] = [Arm(runtime, [0])]
    cluster.arms[0].set_goal(0)
    cluster.wait_for_chunks()
    cluster.run_ticks(1)
    return cluster.arms[0]


with Cluster([SHOULDER], FOLLOW_GOAL_POLICY) as cluster:
    cluster.run_command("robot", "enroll", "main", 0, "--output-directory", cluster.directory)
    persistent_path = cluster.directory / "persistent/journal"
    persistent_path.parent.mkdir()
    persistent_path.touch()
    boot_robot(cluster).runtime.close()
    arm = boot_robot(cluster)
    cluster.assign_task()
    cluster.obtain_permit()
    assert arm.runtime.use_permit()
    cluster.process.kill()
    cluster.process.wait()
    assert arm.runtime.report_outcome(PickOutcome.PICKED)
    arm.runtime.close()
    is_link = (cluster.directory / "run/journal").is_symlink()
    cluster.__enter__()
    arm = boot_robot(cluster)
    cluster.run_ticks(3)
    state, pick_state = cluster.client.get_task("task").state, arm.output.pick_state
finish_case(
    state == "picked",
    f"after PICKED, close() and a reboot the task is {state} and the robot "
    f"{pick_state.name}; run/journal was still a link: {is_link}",
)
