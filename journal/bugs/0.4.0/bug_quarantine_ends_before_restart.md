# A quarantine ended before its worker had restarted

- **Found by:** fuzzer seed 600010053, in earlier work that was never released (commit 1cf4112).
- **Symptom:** a crashing input failed 4 batches in 2.9 s, where P8 allows 3.
- **Cause:** a quarantine starts from an estimate of the restart, and grows while the worker is down. The process that had imposed it
  ended first, so it kept the estimate's floor of 250 ms.
- **Fix:** the floor is 1 s. That equals the simulator's restart; a real worker's estimate is its measured warm-up.
- **Test:** `tests/sim/virtual/regressions/copy_ends_before_restart_600010053.toml`, which violated P8 without the fix.
- **Cost:** with a worker that restarts in less than 1 s, a first quarantine lasts 8 s in place of 2 to 8 s.
