# A complete cursor was refused after a second restore

- **Found by:** an independent tester (a model), leads.
- **Symptom:** 400 "precedes the purged pick" for a consumer that had read every purged pick.
- **Cause:** the check used only the point at which the histories diverge, and ignored the positions that the cursor has in earlier generations.
- **Fix:** the cursor continues if those positions cover every purged pick after that point.
- **Tests:** `tests/cases/leads/cursor_refused_after_second_restore.py`; `RetentionTest.CursorThatHasReadThePurgedPicksSurvivesASecondRestore`, which failed without the fix.
- **Cost:** none.
