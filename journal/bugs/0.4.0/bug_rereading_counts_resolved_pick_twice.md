# Reading the feed again counted a resolved pick twice

- **Found by:** the fuzzer, seed 6596 with the retention stage forced on.
- **Symptom:** a refused consumer read again from `0` and skipped what it had processed, as the error said. It processed one pick twice.
- **Cause:** the error said to compare `task_id` and `attempt`. A discarded generation had resolved the pick under the attempt of its `ledger_restored` doubt.
- **Fix:** the error and the manual say to match an operator's pick by `task_id` alone. The simulated consumer does so.
- **Test:** `tests/sim/virtual/regressions/rereading_repeats_resolved_pick_6596.toml`.
- **Cost:** none.
