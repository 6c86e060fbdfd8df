# The audit log recorded requests that changed nothing

**Found by** an independent tester (a model), access.

**Symptom.** An `enroll` that lost against a `disable` got 200 and an entry, for 78 of 150 robots. A repeated task retry had an
entry too.

**Cause.** The state machine reported success when its comparison of the key generation failed, and wrote an entry for every
success.

**Fix.** From ledger version 4 a failed comparison is a conflict (409), except for disabling a disabled robot. A disable, retry or
resolution has an entry only if it changes the record of its robot or task. A repeated cancellation or priority keeps its entry,
which states what holds, and so does an enrollment, which issues credentials.

**Tests.** `AccessChangeThatLosesAgainstADisableAddsNoEntry`, `RetryThatChangesNothingHasNoAuditEntry`, and the case.

**Cost.** Two more reads of the record for each such action.
