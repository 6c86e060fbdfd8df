# The router's own copy of a member change undoes its cancellation

**Found by** an independent tester (a model), leads. The test is `tests/cases/leads/resent_member_change_undoes_cancel.py`.

The router sent a second copy of the write, and the leader executed it after the answer to the first.
[bug_resent_write_undoes_confirmed_write.md](bug_resent_write_undoes_confirmed_write.md) has the effect, the fix, its unit tests and its cost.
