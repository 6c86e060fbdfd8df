# Planned stops of a worker added up to a quarantine

- **Symptom:** the case `isolation_restart_quarantines_arm` failed once in CI. A healthy arm was quarantined for 9.7 s, at the third replacement of the workers.
- **Cause, from the code and that log:** an input can send SIGTERM, so a brain excuses only two consecutive terminated batches of a robot. Only a success on the same brain
  ended the count. An arm that each stop moved away, and that returned during the next one, reached three.
- **Fix:** a request that shows a later chunk, from any brain, starts a new count.
- **Test:** `InterruptionTest.ChunksFromAnotherBrainSeparateTerminatedBatches`.
