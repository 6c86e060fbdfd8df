# Each crash during a rewrite left a copy of the journal

**Found by** an independent tester (a model), field.

**How it showed.** 16 to 19 copies after 30 restarts.

**Cause.** Each rewrite drew a new temporary name.

**Fix.** One name, which each start removes. Copies of earlier releases stay, because their pattern also matches a
user's `journal.backup`.

**Tests.** `JournalFileTest`, `tests/cases/field/journal_copies_accumulate.py`.

**Cost.** None.
