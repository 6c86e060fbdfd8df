# A write with a key took effect after its repetition had been refused

**Found by** an independent tester (a model), record.

**Symptom.** The repetition of a delayed cancellation got 409. The task failed and was retried, and the first attempt then cancelled it.

**Cause.** Only successful writes were recorded, because a 429 must be repeatable. That reason does not apply to a final refusal.

**Fix.** The `WriteTable` also records a 404 or 409 of the state machine, and a copy gets the same status and message.

**Tests.** `IdempotencyKeyTest.CopyOfARefusedWriteIsRefused`, and the case. `KeyOfAnotherOrARefusedRequestSuppressesNothing` asserted the old
behaviour in its first half; its second half remains as `KeyOfAnotherRequestSuppressesNothing`.

**Cost.** Refusals take slots among the 100,000 writes. A client needs a new key to try a refused write again, as the command line and the Python client use.

**Left.** A refusal that commits nothing is not recorded: a 429, a requeue during a hold, a release or a member change.
