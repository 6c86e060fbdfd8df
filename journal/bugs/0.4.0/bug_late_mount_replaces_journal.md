# After a late mount, a rewrite replaced the real journal

**Found by** an independent tester (a model), record.

The cause, the fix and the cost are in [bug_journal_symlink_replaced.md](bug_journal_symlink_replaced.md).

**Tests.** `JournalFileTest.DoesNotOverwriteTheJournalOfALateVolume`, `tests/cases/record/late_mount_replaces_journal.py`.
