# A journal that began in another history counted as complete

**Found by** an independent tester (a model), leads.

**How it showed.** After the restore of a discarded generation's backup, 4 of 4 items moved twice without an acceptance.

**Cause.** Every boot count below the served generation counted as earlier than the backup, although generation 0 had
continued.

**Fix.** A first boot that the ledger does not know is accepted only as the first of one of its generations. That alone
misses a robot that has booted in the later generation, so a complete report also stores the journal's first boot, and a
different one below that generation is refused.

**Tests.** `RobotReportsTest`, `tests/cases/leads/lost_journal_counts_as_complete.py`.

**Cost.** One field of ledger version 4. A robot that was accepted without a report, and whose journal began in the
erased history, can be listed again by a second restore.
