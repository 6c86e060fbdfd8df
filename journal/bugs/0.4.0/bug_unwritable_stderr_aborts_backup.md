# An unwritable stderr aborted a backup or damaged an archive

**Found by** an independent tester (a model), operator.

**How it showed.** Both commands died of SIGABRT, and the archive had progress text between its frames.

**Cause.** `fmt::print` throws on a failed write, and the archive took the closed descriptor 2.

**Fix.** `main` reserves descriptors 0 to 2, and messages on stderr ignore a failed write and a closed pipe.

**Tests.** `tests/system/test_cli_requests.py`, `tests/cases/operator/unwritable_stderr_aborts_backup.py`.

**Cost.** None.
