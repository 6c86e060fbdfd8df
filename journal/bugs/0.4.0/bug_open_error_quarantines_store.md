# A passing I/O error during an open quarantined an intact store

**Found by** an independent tester (a model), ledger. The case is `tests/cases/ledger/open_error_quarantines_store.py`.

**Symptom.** EIO, EMFILE or EACCES on `CURRENT` or a table file moved intact stores aside, and the site waited for an operator.

**Cause.** RocksDB reports these errors as `InvalidArgument`, `NotFound` or `Corruption`, and the code alone decided the kind.

**Fix.** `StoreFileSystem` records each `open` for reading, `stat` and listing that fails other than with ENOENT. After one, a failure
is an I/O error, and the replica retries. Likewise, an unreadable `brain_id` file is now an error, and is not overwritten.

**Test.** `StoreFilesTest.FailedSystemCallIsNotCorruption`.

**Cost.** A file that stays unreadable keeps its replica stopped, with the reason, until an operator moves the store aside.

For a while the case injected nothing: its library did not match paths in `/proc/self/fd`. The
independent tester noticed it. The library now resolves them, and the case requires an injected fault.
