# A late copy of a takeover's request took the arm again

- **Symptom:** in fuzzer seed 1309 an arm stayed stopped for the rest of the run (P4), although its operator's release had been confirmed.
- **Cause:** the request that starts the takeover got no answer, then a 503, and then 200, while two followers restarted and the leader's disk was slow. 1.7 s after the release the arm had a new takeover epoch,
  with no further request. A session made repeats harmless only while it held the arm, and these requests have no `Idempotency-Key`.
- **Fix:** a robot's record keeps the sessions of its last four takeovers that ended or were replaced, and the ledger refuses to start them again.
- **Test:** `TakeoverTest.LateCopyOfAnEndedSessionTakesNoRobot`.
