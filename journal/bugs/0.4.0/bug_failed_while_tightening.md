# `kFailed` was saved while the fingers closed on the item

- **Found by:** independent tester (a model), sdk.
- **Symptom:** the task was queued again while the fingers held its item.
- **Cause:** only a detected contact turned `kFailed` into `kUnknown`, and detecting one takes longer than most closings.
- **Fix:** the tick half withholds the outcome until the contact is known. Without a sensor, a closing in progress gives `kUnknown`. A shutdown
  reports a withheld outcome as `kUnknown`. Reporting `kUnknown` for every closing was rejected: each missed grasp that is reported early, as the
  simulated arm's are, would need an operator.
- **Cost:** such an outcome is later by the fingers' braking, the sensor's latency and about 100 ms, and a crash in that time gives `kInterrupted`. Without a sensor,
  `kPermitSpent` can be 100 ms later, and an early `kFailed` leaves the task `in_doubt`, so `toy_arm.py` now waits for `kPermitSpent`.
- **Tests:** `GripEvidenceTest.FailureDuringAClosingOntoAnItem*`, which failed before the fix. The other `Failure*` tests show that true failures are still saved.
- **Case:** `tests/cases/sdk/failed_while_tightening.py`.
