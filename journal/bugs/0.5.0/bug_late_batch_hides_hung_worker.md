# A batch that ended late delayed the detection of a hung worker

**Found by** CI: `extra/grey_failures`, seed 1, had 27.2 ppm of avoidable fallback (limit 25). About 28 arms of a brain that was 200 times slower fell back for up to 110 ms.

**Cause.** A brain reported a stall only while a batch was overdue. When that batch ended, the next one started, and the report was clear for a fifth of a horizon.
A robot whose last time for a failover fell into that gap stayed. The first guess, that the batch had ended just before it was overdue, was wrong: it was overdue.
The gap follows every slow batch, so smaller slowdowns met it far more often than the one that CI found.

**Fix.** After an overdue batch, the worker counts as stalled as soon as its next batch exceeds the predicted time. That starts no trial.

141 robots on 5 brains in virtual time, with `brain_slow` on the leader at times 1.4 ms apart from 2 s:

| Factor | Runs | Runs with fallback before | After | Highest ppm before | After |
|---|---|---|---|---|---|
| 200 | 16 | 1 | 0 | 53 | 0 |
| 40 | 8 | 4 | 0 | 3,573 | 0 |
| 20 | 8 | 8 | 3 | 3,005 | 443 |
| 10 | 8 | 7 | 7 | 1,480 | 1,480 |

At a factor of 10 the batches are hardly overdue, and the cost model needs three of them.

**Test:** `StallTest.LateBatchAfterAnOverdueOneContinuesTheStall`.
