# A brain with held arms admitted one task at a time

- **Symptom:** `one_task_at_a_time` violated P5 on 14 of the seeds 1-30. Tasks waited for up to 85 s beside idle arms.
- **Cause:** the ledger lowered a brain's capacity by two standard errors of its extrapolation, even below the throughput that the brain had measured.
  One task kept the batches at one, and so the error never fell.
- **Fix:** the measured throughput is a lower bound of the task slots. No seed of 1-30 fails, and the longest wait is 22 s. `task_wave_hold` is unchanged (4 seeds).
- **Test:** `tests/sim/virtual/regressions/one_task_at_a_time.toml`.
