# After a rollback of the SDK, an intact journal was listed as incomplete

- **Found by:** independent tester (a model).
- **Cause:** SDK 0.3.0 copies the unknown fields of the coverage record, so the journal kept its old permit ranges.
- **Fix:** a file starts with an empty coverage record, which 0.3.0 drops in its first rewrite. A journal without it is adopted like any journal of 0.3.0.
- **Cost:** 16 bytes a journal.
- **Tests:** `JournalOwnerTest.JournalThatAnOlderSdkHasRewrittenIsAdopted`, which failed before the fix, and `tests/cases/sdk/sdk_rollback_marks_journal_incomplete.py`.
