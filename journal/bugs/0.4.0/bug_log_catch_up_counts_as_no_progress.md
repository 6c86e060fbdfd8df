# A member change reported "no progress" while the new member caught up

**Found by** an independent tester (a model), as a lead from reading. It was shown against a scripted API only.

**Cause.** The CLI measures progress by the replicas' `detail`, which is constant while a member catches up through the log.

**Fix.** The progress text includes the applied index of a new member that lags.

**Test.** `test_catching_up_through_the_log_is_progress`.

**Cost.** The command waits for as long as that index rises.
