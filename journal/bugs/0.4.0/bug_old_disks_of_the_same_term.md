# Old disks from the current term served, although a running brain knew of later commits

**Found by** the author (a model), as the part of [the limit](../../open/limit_old_disks.md) that was not done.

**Symptom.** All replicas returned from images of the last leader's term. They elected a leader without the tasks that a running brain had
confirmed. Growth from one replica needs no election, so the same held for a disk from before that member change.

**Cause.** A brain without a replica knew only the leader's term.

**Fix.** A leader adds its commit position to each forwarded response, and the brain reports the last one in the survey that precedes
a restart. Once every voter has answered or is declared lost, the replicas wait for `force-recover` if no log reaches that position. Before that,
the status does not call the disks old, because a silent voter can hold the entry.

The position is read when the request arrives, not in its callback, which can run after the term has changed. The brain's next load report makes up for that.

**Test.** `CommitWitnessTest`.

**Cost.** A term and an index in each forwarded response. Such a site waits for an operator.

**Left.** Without any running brain or record, [no fix is possible](bug_second_ledger_from_old_disks.md).
