# A late copy of a release, a drain or a member change undid a later action

**Found by** the author (a model), as the remainder of [an earlier fix](bug_paused_brain_repeats_client_write.md).

**Symptom.** A second attempt with the same `Idempotency-Key` added a member that had since been removed, drained a resumed brain,
resumed a drained one, and ended a robot's next quarantine. A brain that was paused within a member change sent it after the pause.

**Cause.** These actions are no ledger commands, so no write id was recorded. A member change is conditional on the members that its brain
reads, but nothing bounded the time between the request and that read.

**Fix.** The audit entry of a release or a member change carries the write id into the `WriteTable`, and the leader answers a copy with
a read. A brain keeps the ids of its newest 1,000 drains and resumptions in memory, since those must work without a quorum. A member change
gets 503 unless the members were read within 3 s of the request.

**Rejected, without being built.** Recording the id before the action: after a leader change in between, the repetition would succeed without effect.
Answering only after the record: a change that is cancelled for lack of a quorum would get 503.

**Tests.** `AdminRequestTest.CopyOfARecordedReleaseKeepsALaterQuarantine`, `MemberChangeTest`, and the case.

**Cost.** One read of the store for each such action, and two records.

**Left.** The id is lost with the audit entry, if the brain stops right after its answer, and a restart loses the ids of drains. Without a key no fix
is possible: the bytes of a delayed request equal those of a new one (`delayed_write_without_key`).
