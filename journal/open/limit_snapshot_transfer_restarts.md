# A snapshot transfer starts again if either side restarts

This costs time, and no data. No fix was built. `ReplicaKnownIssueTest.SnapshotTransferStartsAgainAfterARestart` shows it.

- **The source restarts.** Its snapshot is a RocksDB view, which ends with the process. The remaining keys would come from a
  later state, and commands are not idempotent, so no replay repairs that mixture. Resuming needs a checkpoint on disk.
- **The receiver restarts.** It could resume within the 60 s for which the source keeps its view. That needs a stored position,
  which is a new record, and a rule for a disk that returns with an old one.

# RocksDB 7.8 and its last manifest

[Pull request 12865](https://github.com/facebook/rocksdb/pull/12865) fixes the deletion of the valid manifest after a failed write
of a new one. Each open writes a new manifest. `FailedWriteOfANewManifestKeepsTheOldOne` fails that write at every 20th byte, and
the store reopened whole each time, so it is still not reproduced. A new manifest in a running store was not tested.
