# Arms stayed shed for 7 s after a policy had stopped stalling

**Found by** an independent tester (a model), control. The case is `tests/cases/control/arms_stay_shed_after_stalls.py`.

**Cause.** The time lost in stalls was a mean over 1,000 batches, and readmission waited for it.

**Fix.** `StallMeter` also measures the gaps between stalls. After three mean gaps without one, at most 3% of the capacity stays reserved.
The next stall restores the mean. A stall below half of the typical one does not end a gap, because a host's noise causes those.

Four gaps left returns of up to 1.9 s.

**Test.** `CostModelTest.ForgetsStallsOnlyAfterSeveralOfTheirGaps`.

**Cost.** About 5% of the gaps between random stalls are as long, and readmit arms too early. If the stalls were more than 0.5 s apart,
the return takes longer than 2 s: a shorter silence does not show that they have ended.
