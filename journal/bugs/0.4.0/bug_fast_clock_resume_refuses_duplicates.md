# A fast clock at a resume got later duplicates refused

- **Found by:** an independent tester (a model), recovery.
- **Symptom:** after a resume under a clock 400 days fast, the duplicate of a newly picked task got 409.
- **Cause:** `may_have_been_purged` applied `erased_purge_before_ms` also to tasks that ran after the recovery.
- **Fix:** it excludes a task whose `attempt` is of the current generation.
- **Cost:** none.
- **Later:** tasks without such an attempt needed [another fix](bug_fast_clock_resume_refuses_cancelled_duplicate.md).
- **Tests:** `tests/cases/recovery/fast_clock_resume_refuses_duplicates.py`.
