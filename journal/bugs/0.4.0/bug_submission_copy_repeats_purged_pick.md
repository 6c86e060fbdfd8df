# A copy of an answered submission recreated a purged task

**Found by** an independent tester (a model), ledger.

An expired id was submitted again and got 200. `ledger archive` purged it, and the router's second copy created it anew, so the arm grasped twice.

**Cause.** [The first fix](bug_resent_write_undoes_confirmed_write.md) assumed that a copy of an accepted submission is harmless for ever.

**Fix.** The leader ignores such a copy once it has served a purge.

**Cost.** Accepted submissions count towards the 200,000 remembered writes.

**Tests.** `WriteCopyTest.LeaderIgnoresACopyOfAnAcceptedSubmissionAfterAPurge`, `tests/cases/ledger/submission_copy_repeats_purged_pick.py`.
