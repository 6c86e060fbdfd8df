# A brain deleted the table files of a volume that was mounted after its start

**Found by** an independent tester (a model), field. The case is `tests/cases/field/late_mount_deletes_tables.py`.

**Symptom.** Three brains started on empty mount points. The volumes were mounted, and SIGTERM then deleted 6 of 6 table files.

**Cause.** RocksDB uses its path for every call. At its close it lists that path, and deletes the table files that its own, empty,
version does not name. The lock held the hidden directory.

**Fix.** `PinnedDirectory` holds the data directory and each store by descriptor, and the brain and the offline commands write
through `/proc/self/fd/N`. A brain compares the path with the descriptor every 250 ms, and drains and exits if they differ, so that
its supervisor restarts it on the real volume. Each sync does the same for `site-N`. Files can also be copied *into* an open
store, so `StoreFileSystem` refuses to delete or truncate a file that it neither found at the open nor created.

**What failed.** RocksDB excludes a second open within one process by the lock file's *name*, and two descriptors give two names.
`StoreInUseIsNotReportedAsCorrupt` caught that. The store's directory now has an `flock`.

**Tests.** `test_brain_exits_and_changes_nothing_if_its_data_directory_is_replaced`, and `StoreFilesTest.OpenStore*`.

**Cost.** One `stat` for each sync (not measured). `/proc` must be mounted. Until it has drained, the brain still writes to the
hidden directory; the volume then returns as an old disk.
