# `ledger reinstate` deleted the table files of a store without `CURRENT`

**Found by** an independent tester (a model), ledger. The case is `tests/cases/ledger/reinstate_deletes_table_files.py`.

**Symptom.** The command succeeded and deleted 2 of 2 table files, and the ledger served without the older tasks.

**Cause.** With `create_if_missing`, the failing open wrote a new `CURRENT` and an empty manifest. The next open believed them.

**Fix.** A database is created only in a directory without the remains of one, and never by a reinstatement, which runs
[the store check](bug_truncated_manifest_loses_picks.md) too.

**Tests.** `ReinstatementRefusesAStoreUntilItsCurrentFileIsBack`, and `tests/system/test_store_damage.py`.

**Cost.** None beyond that check.
