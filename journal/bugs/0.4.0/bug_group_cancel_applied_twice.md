# One confirmed group cancellation is applied twice, and cancels tasks accepted after it

**Found by** an independent tester (a model), api. The test is `tests/cases/api/group_cancel_applied_twice.py`.

The router sent a second copy of the write, and the leader executed it after the answer to the first.
[bug_resent_write_undoes_confirmed_write.md](bug_resent_write_undoes_confirmed_write.md) has the effect, the fix, its unit tests and its cost.
