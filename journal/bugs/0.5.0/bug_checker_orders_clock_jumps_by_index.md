# The checker applied clock jumps in the order of the scenario's list

- **Symptom:** fuzzer seed 10025480, a false finding of P3: a task expired within its retention period. It had closed while the leader's clock was a year slow, which is documented.
- **Cause:** the step back at 18.5 s was fault 8, and the step forward at 20.7 s fault 4. In that order the clock was never slow. The opposite order excused a purge under a clock that was only fast.
- **Fix:** the jumps apply in the order of their times.
- **Tests:** `PurgeTest.ClockJumpsApplyInTheOrderOfTheirTimes` and `ClockThatWasOnlyFastExcusesNoPurge`.
