# The cancellation of a large group never reported success

**Found by** an independent tester (a model), clients.

**Symptom.** With 180,000 tasks and syncs of 35 ms, `group cancel` exited 1 each time, although all tasks were cancelled.

**Cause.** Each attempt started at the group's first task and committed a slice for every 1,000, which took longer than its 5 s.

**Fix.** The attempts of a command share [one position](bug_paused_brain_repeats_client_write.md), and a cancellation ends as soon
as the group has no queued or assigned task.

**Tests.** `IdempotencyKeyTest.CopyContinuesAnIncompleteCancellation`, and the case.

**Cost.** None. A cancellation that takes longer than `--timeout` reports an unknown outcome and continues; a repetition after its end succeeds at once.
