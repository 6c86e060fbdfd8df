# One action had two audit entries

**Found by** an independent tester (a model), ledger.

**Symptom.** On a link of 600 ms, one backup was recorded twice.

**Cause.** An audit record is sent again until it is answered. The state machine recognized a copy only if no other entry came
between the two.

**Fix.** Each record carries its request id, and from ledger version 4 the state keeps those ids. A copy changes nothing, under
any leader. The leader adds the id for an old forwarder.

**Rejected.** Sending the record once: the entry of a drain or member change, which often moves the leadership, would be lost.

**Test.** `WriteCopyTest.CopyOfAnAuditRecordAddsNoEntry`, and the case.

**Cost.** A key of 9 bytes for each such entry.
