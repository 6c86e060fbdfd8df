# A second restore listed every full journal as incomplete

**Found by** an independent tester (a model), leads.

**How it showed.** `incomplete_journal` for an arm with 2 picks since the backup.

**Cause.** The first restore relabelled the records with a generation that the second ledger lacks, so the dropped ones
seemed erased.

**Fix.** The journal keeps the original position of its latest dropped record, and the ledger confirms that its history
holds it.

**Limit.** After `ledger reinstate` a position proves nothing, and a full journal is still listed.

**Tests.** `OutcomeJournalTest`, `RobotReportsTest`, `tests/cases/leads/full_journal_listed_as_incomplete.py`.

**Cost.** Up to 15 bytes in each sync of a robot with a full journal.
