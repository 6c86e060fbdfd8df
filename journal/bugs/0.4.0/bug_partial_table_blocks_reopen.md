# A killed replay left a file that kept the replica from reopening

**Found by** an independent tester (a model), leads. The case is `tests/cases/leads/partial_table_blocks_reopen.py`.

**Symptom.** On a nearly full disk the replica stayed stopped for lack of space, beside a partial table file of 3 MB.

**Cause.** The check of free space refused the open that would have deleted the file.

**Fix.** Once [the store check](bug_truncated_manifest_loses_picks.md) has passed, unreferenced table files are deleted, and only
then is the space compared. Counting them as free would not do: RocksDB deletes them after the replay.

**Test.** `StoreFilesTest.PartialTableFileIsDeletedBeforeTheReplayNeedsItsSpace`.

**Cost.** One directory sync in an open that finds such a file.
