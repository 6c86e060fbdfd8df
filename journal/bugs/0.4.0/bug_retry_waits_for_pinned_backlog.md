# A retry waited behind another arm's pinned tasks

- **Found by:** independent tester (a model), record.
- **Symptom:** a task that was given back once stayed queued beside an idle arm, while the other arm ran 500 pinned tasks.
- **Cause:** a retry waited for a robot that had not tried it, even if earlier tasks that only this robot can take occupied it.
- **Fix:** 4 s after the backoff, such a robot no longer counts as a better candidate.
- **Rejected:** applying that to the attempt that could end the task. A broken arm would fail shared tasks beside a healthy one (P8), so
  that attempt still waits at its queue position.
- **Tests:** `tests/cases/record/retry_waits_for_pinned_backlog.py`; `RetryTest.OnlyTheLastAttemptWaitsForARobotWithAPinnedBacklog`, which
  failed without the fix.
- **Cost:** one arm can use all but the last of such a task's attempts.
