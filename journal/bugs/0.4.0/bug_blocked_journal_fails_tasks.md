# A hung disk failed tasks, and showed no cause

**Found by** an independent tester (a model), sdk.

**How it showed.** The robot took its pinned task 5 times, and the task ended `failed`.

**Cause.** Only a completed write could fail.

**Fix.** A write that is in progress for 1 s counts as failed until it ends, and still blocks the next. `refusal` has
the cause of every journal failure.

**Tests.** `OutcomeJournalTest.BlockedWriteCountsAsFailedAndBlocksTheNext` (the case's FIFO is now refused before it can
block), `tests/cases/sdk/blocked_journal_fails_tasks.py`.

**Cost.** A robot takes no task during such a write. The API does not show the cause.
