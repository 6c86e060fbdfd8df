# A shed arm that became active stayed shed at the packet limit

- **Found by:** independent tester (a model), control.
- **Symptom:** beside 45 served idle arms with 1 MB frames, shed arms with a pinned task got no chunk in 10 s.
- **Cause:** near the limit the brain read only the first fragment of a shed robot's request, and the activity follows the tensors.
- **Fix:** it admits one whole request a second of each shed robot, within a tenth of the limit. A dropped request no longer lowers
  a robot's rank, because its first fragment can end before the task.
- **Rejected:** moving the fields forward, which does nothing for released SDKs.
- **Tests:** `BulkReceiverTest.AdmitsOneRequestASecondOfEachShedRobot`, `BulkReceiverTest.ShedRobotsTakeTurnsInATenthOfTheLimit`,
  and the case `tests/cases/control/packet_limit_starves_active_arm.py`.
- **Cost:** up to 8.5% of a shard's time. The arm waits about 1.2 s, and longer if more robots are shed than a tenth of the limit's requests a second.
