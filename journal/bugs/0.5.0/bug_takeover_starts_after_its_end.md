# A delayed start took an arm over after its session had ended

- **Symptom:** found by reading the code while tracing fuzzer seed 10067629. A start gets 503, the operator gives up and ends the session, and the start's delayed copy then takes the arm. Nobody ends that takeover.
- **Cause:** an end recorded its session only if that session held the arm.
- **Fix:** every end that the ledger applies records its session, also one that gets 409 because another session holds the arm.
- **Tests:** `TakeoverTest.SessionThatEndsBeforeItsDelayedStart*`.

**Left: the seed itself, which violates P4.** Its start got 503 during an upgrade. The repetition and the end got 409, because the site still had ledger version 4, which
can record neither. The first copy arrived 2.4 s later, after the upgrade. That is one of the [refusals that commit nothing](../0.4.0/bug_refused_keyed_write_applied_later.md).
The arm stands still and shows as taken over, until `robot end-takeover`.

| Option | Verdict |
|---|---|
| The leader remembers the refused session | Not built. The leader changed between the refusal and the copy |
| Commit an operation of version 4 that fails, under the write's id | Not built. The repetition has another id unless the client sends a key, and the copy would get an unrelated message |
