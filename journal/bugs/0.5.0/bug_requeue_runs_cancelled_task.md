# A requeue runs a cancelled task

- **Found by:** the fuzzer, seed 952005232. Release 0.4.0 has the same rule.
- **Symptom:** a task was cancelled after a recovery. A robot restarted on an old journal and reported an earlier attempt as unknown, which put the task in
  doubt. The item had not moved, so the operator requeued it, and the cancelled task ran.
- **Cause:** the doubt replaced the cancellation, and nothing remembered it.
- **Fix:** from ledger version 5, the requeue of such a doubt returns the task to `cancelled`. The other resolutions, and a late pick, apply as before.
- **Rejected:** ignoring the report if the ledger knows that attempt's outcome. That fixes this seed, but not an attempt that the recovery has really erased.
- **Test:** `TombstoneTest.RequeueOfAnErasedDoubtRunsNoCancelledTask`.
