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

## The case's precondition

It depends on the host's speed, because the limit is measured time. Two replacements were tried: adding arms until a quarter are shed, and also
delaying `recvmmsg` by 2 ns a byte. On a host with a load average of about 60, both passed on 0.3.0, and so did the unchanged case in its one run there.
A brain that is often preempted probably leaves its limit for long enough to read a shed arm's request. Neither could be shown to be as strict, so the case was left unchanged.

The receive shards then raised the limit, and some runs shed only 0 to 3 of the 72 arms. The case now starts as before, and only where it would have ended in `ERROR` adds 24 arms, or halves
the frames, up to four times. It passed 4 of 4 runs, two of them with 96 arms, and CI no longer accepts an `ERROR`. Larger frames were tried first, and exceed the limit of a message.
