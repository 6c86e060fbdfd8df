# A moved arm reported one site's picks to another

**Found by** an independent tester (a model), recovery.

**How it showed.** After a restore, north counted 7 picks for 1 moved item, and closed three tasks that nobody had run.

**Cause.** No record named a site, a robot or a ledger.

**Fix.** The coverage record names all three. The runtime compares the first two at its start, and the ledger id with
each boot reply. On a mismatch it wraps every record in one of version 7, unwraps those of the new owner, and records a
gap. One file keeps this atomic, and it works on a read-only disk. The grip stays, because the arm may hold an item. An
open attempt keeps its owner, and its outcome is stored for that owner.

A backup from before ledger version 4 has no id, so its restore takes the
[recorded one](bug_newer_backup_has_foreign_ledger_id.md), or draws another. The boot reply then tells a robot that
can have worked for the erased history, and has not reported yet, that both ids name one ledger.

**Rejected.** The group id and the key change in a restore onto a new cluster. A refused start would drop the grip.
**Limit.** A journal of an earlier SDK is adopted by its first user, because nothing in it names the owner. Two ledgers
with one site id are not told apart before ledger version 4, nor in the exception above. `JournalKnownIssueTest` shows the adoption.

**Tests.** `OutcomeJournalTest`, `JournalOwnerTest`, `LedgerIdReplacementTest`,
`tests/system/sdk/test_journal_faults.py`, `tests/cases/recovery/journal_of_another_site.py`.

**Cost.** 9 bytes in a boot reply. Records that are set aside stay in the file, in addition to its size limit, and
earlier SDKs refuse such a file.
