# One slow sync makes a confirmed group cancellation cancel the next accepted task

**Found by** an independent tester (a model), api. The test is `tests/cases/api/group_cancel_slow_sync.py`.

The router sent a second copy of the write, and the leader executed it after the answer to the first.
[bug_resent_write_undoes_confirmed_write.md](bug_resent_write_undoes_confirmed_write.md) has the effect, the fix, its unit tests and its cost.
