# A planned change of leader gave writes 503

**Found by** an independent tester (a model), who checked a record of requests. Release 0.3.0 did not have the bug.

**Symptom.** 18 priority changes got 503 in 6 runs of `ledger replace` on the leader.

**Cause.** A leader that hands over fails the commands that it has not applied. Since [a write is sent once](bug_resent_write_undoes_confirmed_write.md),
the router could not repeat them.

**Fix.** The router gives each write [an id](bug_paused_brain_repeats_client_write.md). If the former leader answers that its copy
carries that id (`records_write_id`), the router sends the write to the next leader, which ignores it if the first copy has committed.
A release of a robot whose read fails is reported as unexecuted.

**Rejected.** Marking only unsent proposals as unexecuted: the successor can also commit those that were sent.

**Tests.** `WriteCopyTest.WritesDuringALeadershipTransferSucceed` and `WriteThatADeposedLeaderHasReplicatedTakesEffectOnce`, and the case.

**Cost.** One field in responses between brains. A write still gets 503 if the leader dies, or before the site has version 4.
