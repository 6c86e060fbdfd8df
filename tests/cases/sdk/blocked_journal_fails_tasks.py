"""While the journal cannot be written, the robot takes no task and sets has_journal_failed
(SDK-27).

The robot's disk hangs: a journal write neither ends nor fails. A FIFO without a reader in place of
the file stands for that. After one returned permit the robot must take no further task, and must
show the cause. Its pinned task must not end as failed.

Control input: the writes fail with an error.
"""

import os

from arm_harness import FOLLOW_GOAL_POLICY, IS_CONTROL, SHOULDER, Cluster, finish_case

with Cluster([SHOULDER], FOLLOW_GOAL_POLICY) as cluster:
    arm = cluster.add_arm([0])
    arm.set_goal(0)
    cluster.wait_for_chunks()
    cluster.run_ticks(1)
    journal_path = cluster.directory / "journal-0"
    journal_path.unlink()
    (os.mkdir if IS_CONTROL else os.mkfifo)(journal_path)
    cluster.client.submit_task("task", robot=0)
    cluster.run_ticks(55, lambda: arm.runtime.request_permit() and False)
    task, status = cluster.client.get_task("task"), arm.runtime.get_status()
    os.open(journal_path, os.O_RDONLY | os.O_NONBLOCK)  # Ends the blocked write, for close().
finish_case(
    task.state == "queued" and status.has_journal_failed,
    f"after 55 s the task is {task.state} after {len(task.attempts)} attempts; "
    f"has_journal_failed={status.has_journal_failed}, refusal={status.refusal!r}",
)
