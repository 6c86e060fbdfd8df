# A robot with a read-only disk never reported its journal

**Found by** an independent tester (a model), field.

**How it showed.** The start failed, and a synced pick stayed `in_doubt`. Erased flash memory was refused as a text
file.

**Cause.** The lock file was opened for writing.

**Fix.** An existing lock file is opened for reading if that fails. Content of only 0xFF counts as a damaged journal.

**Tests.** `tests/system/sdk/test_journal_faults.py`, `JournalFileTest`,
`tests/cases/field/read_only_journal_at_start.py`.

**Cost.** None.
