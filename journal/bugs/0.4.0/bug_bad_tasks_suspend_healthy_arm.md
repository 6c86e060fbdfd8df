# Bad tasks suspended a healthy arm

**Found by** an independent tester (a model), record. The case is `tests/cases/record/bad_tasks_suspend_healthy_arm.py`.

**Symptom.** An arm failed 5 grasps on empty bins, and gave 3 other tasks back. It was suspended once another arm had missed and then picked those.

**Cause.** A pick blamed every robot in `tried_robot_ids`, which includes returns, and failures from before a robot's last pick.

**Fix.** From ledger version 4, a pick blames only the robots whose attempt record is a failed grasp, no earlier than the first of their current consecutive failures.

**Tests.** `RetryTest.PicksOfReturnedTasksSuspendNoRobot` and `FailedGraspsBeforeTheLastPickSuspendNoRobot`.

**Cost.** One more field in the record of a robot whose last grasp failed.
