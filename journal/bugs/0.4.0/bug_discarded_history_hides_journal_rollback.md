# A permit of a discarded history hid every later rollback of the journal

**Found by** an independent tester (a model), operator.

**How it showed.** A plain `ledger resume` succeeded, and 3 of 3 tasks ran twice.

**Cause.** The journal compared the ledger's last permit number with the highest of any history. A restore also lowered
the ledger's number until the next permit.

**Fix.** The journal keeps a range of numbers for each generation, and records a gap unless one contains the ledger's. A
report returns the erased number to the ledger.

**Rejected.** Taking over the ledger's number at each boot would list an intact journal after every return to another
history.

**Tests.** `OutcomeJournalTest`, `RobotReportsTest`, `tests/cases/operator/discarded_history_hides_journal_rollback.py`.

**Cost.** Up to 16 ranges in the coverage record, more frequent rewrites, and one field of ledger version 4.
