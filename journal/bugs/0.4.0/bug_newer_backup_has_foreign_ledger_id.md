# Two backups of one site gave it two ledger ids

**Found by** an independent tester (a model), recovery.

**How it showed.** A backup of 0.3.0 was restored after the upgrade, and a new arm picked 3 tasks. A backup from between
the upgrade and that restore was restored next. The arm reported 0 of its 3 picks, and their tasks were queued.

**Cause.** The first restore drew a new [ledger id](bug_journal_of_another_site.md), the only one in the arm's journal.
The second brought back the original id, so the arm set its records aside as foreign.

**Fix.** Brains record the id in `revoked_keys/`. The leader of a recovered site without an id proposes the recorded one.
A new ledger never takes it, and the record alone does not stop a bootstrap.

**Rejected.** The command that starts the generation cannot set the id: it has ledger version 3, which 0.3.0 applies too.
**Limit.** The bug remains if the first restore lacks the record, or if the records also hold a higher id, such as that of
an earlier ledger with the site's id. The hold then lists the arm as `incomplete_journal`.

**Tests.** `LedgerIdReplacementTest.RestoredStateWithoutAnIdTakesTheRecordedOne`,
`tests/cases/recovery/newer_backup_has_foreign_ledger_id.py`.

**Cost.** One empty file for each site, and a read of the records at each election while a recovered site has no id.
