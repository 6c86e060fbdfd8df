# Another robot's journal counted as a complete report

**Found by** an independent tester (a model), recovery.

**How it showed.** After an exchange of computers and a restore, 4 of 4 items moved twice without an acceptance.

**Cause.** The donor's higher permit number hid the gap.

**Fix.** See [bug_journal_of_another_site.md](bug_journal_of_another_site.md). A journal without an owner also gets a
gap if its last boot count is not below the first one that it is given.

**Tests.** `OutcomeJournalTest`, `tests/cases/recovery/journal_of_another_robot.py`.

**Cost.** None beyond that fix.
