# close() dropped an outcome for 1 s after a failed write

**Found by** an independent tester (a model), sdk.

**How it showed.** The disk worked again, `close()` returned, and the pick was `in_doubt` after the restart.

**Cause.** Shutdown waited only for a write in progress, and discarded its result.

**Fix.** Shutdown ignores the retry interval once. The new `stop_runtime` returns, and `close()` raises, an error with
the tasks whose outcomes are neither synced nor saved.

**Tests.** `tests/system/sdk/test_journal_faults.py`, `tests/cases/sdk/close_skips_journal_retry.py`.

**Cost.** `close()` can raise `OSError`. The C++ destructor still cannot report the loss.
