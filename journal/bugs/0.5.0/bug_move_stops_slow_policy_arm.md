# A change of owner stopped the arms of a slow policy

- **Symptom:** `slow_policy_flaps_owners` failed in the second of two whole CI runs, with a stop of 2.7 s. It has batches of 1.3 s and a horizon of 4 s.
- **Cause:** two changes of the same day, each of which had passed the case once. Rule B of [results across owners](../../decisions/brain/results_across_owners.md) waits for a
  reply, and then asks for a trial, which can need a calibration. Three batches in a horizon leave no time for that. [The rules for long routes](../../decisions/link/recovery_causes.md)
  added stops of 2.5 s; which of them did was not traced.
- **Fix:** B needs a measured turnaround that fits five times in the horizon. The rules for long routes are undone.
- **Tests:** the case, and `SlowResultTrackerTest`.

The case ran many times at once on one busy host. The load differed between rounds, so compare rows of one round.

| Round | Code | Failed |
|---|---|---|
| 1 | 35873965, before both | 1 of 30 |
| 1 | With both | 17 of 30 |
| 2 | Without the rules for long routes | 5 of 14 |
| 2 | Without B | 3 of 14 |
| 2 | Without B's trial | 2 of 14 |
| 3 | 35873965 | 3 of 23 |
| 3 | Without B; also without rule C | 3 of 24; 7 of 24 |
| 3 | Without B and the rules for long routes; also without rule C | 1 of 24; 3 of 24 |
| 4 | The fix | 0 of 40 |

The failures that remain under load are stops of at most one batch, and further changes of owner. They were not traced.
