# A fast and then a slow clock got new tasks purged

- **Found by:** an independent tester (a model), recovery.
- **Symptom:** after clocks 5 minutes fast and 100 days slow, 4 new tasks were purged, and ran again when resubmitted.
- **Cause:** a setback protected its tasks only once the clock had reached the previous, fast value.
- **Fix:** it protects a task once the clock is nearer to that value than to the closing time, in the listing and in the purge.
- **Cost:** after a clock that was fast by less than twice the retention, tasks age from the fast value.
- **Later:** a first clock that is fast by more than the second is slow needed [another fix](bug_purge_after_unnoticed_slow_clock.md).
- **Tests:** `tests/cases/recovery/purge_after_two_clock_steps.py`.
